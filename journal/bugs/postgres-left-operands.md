# `NULL / 0` was an error, and a boolean cast to text was 1

- **Found by:** the model that wrote [the earlier fix](postgres-operators.md), as its known gap.
- **How it showed:** In queries without a published table, `NULL / 0` gave SQLSTATE `22012`, and `(1 < 2)::text` gave `1`.
- **Cause:** The translator did not know where a left operand starts. For the same reason, a cast after `||` took the whole concatenation.
- **Fix:** `OperandWriter` tracks the start of the last operand and product. `/` and `%` become functions of both operands, and a boolean expression becomes `true` or `false` before a cast to text or `||`. Boolean *columns* were [fixed later](postgres-boolean-column.md).
- **Test:** `PostgresServerTest.nullDividedByZeroIsNull` and `booleanCastToTextIsAWord` were expected to fail before. `expressionWithoutATableHasItsPostgresValue` has the precedence cases.
- **Script:** None; the tests use the JDBC driver on a socket.
- **Cost:** `CASE` nests at most 32 deep within one pair of parentheses. Not timed.
