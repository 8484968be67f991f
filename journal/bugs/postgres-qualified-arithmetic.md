# `1 OPERATOR(pg_catalog.+) 2 || 'b'` was 3

- **Found by:** a model testing the fix for [concatenated arithmetic](postgres-concatenated-arithmetic.md).
- **How it showed:** In queries without a published table, arithmetic in `OPERATOR()` bound less tightly than `||`, and `1 + 2 OPERATOR(*) 3` was not 9.
- **Cause:** `OperandWriter` recognizes only the bare operators.
- **Fix:** The wrapper is removed where that keeps the order of evaluation. Otherwise the query is refused and asks for parentheses.
- **Test:** `PostgresServerTest.qualifiedArithmeticOperatorHasThePrecedenceOfConcatenation` was expected to fail. `qualifiedOperatorThatWouldBeReorderedIsRefused` failed before.
- **Script:** `concatenation.py`.
- **Cost:** Not timed.
