# `'x' || 2 * 3` was 0

- **Found by:** a model comparing the PostgreSQL port with PostgreSQL. 0.2.0 has it too.
- **How it showed:** In queries without a published table, `'x' || 2 * 3` gave `0`, and `'x' || 1 + 2` gave `2`.
- **Cause:** SQLite evaluates these queries, and its `||` binds tighter than arithmetic.
- **Fix:** `OperandWriter` encloses the sum on each side of `||` in parentheses.
- **Test:** Six cases of `PostgresServerTest.expressionWithoutATableHasItsPostgresValue` failed before.
- **Script:** `retest-catalog/postgres_port.py`.
- **Cost:** Not timed.
