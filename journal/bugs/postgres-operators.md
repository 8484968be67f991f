# `SELECT 1/0` was NULL, and `SELECT 1 < 2` was 1

- **Found by:** a model testing the clients.
- **Cause:** SQLite evaluates the queries that read no published table. It has no boolean type, and divides by zero without an error.
- **Fix:** Each divisor passes through a function that raises SQLSTATE `22012`. `BooleanColumns` types the selected conditions, boolean casts and predicates as `boolean`.
- **Left:** A condition that passes through a subquery in `FROM` is still 1 or 0, and decimals are floating-point numbers. [A later fix](postgres-left-operands.md) covers `NULL / 0` and casts to text.
- **Test:** `PostgresServerTest.queriesWithoutATableHavePostgresOperators`, `expressionWithoutATableHasItsPostgresValue` and `divisionByZeroIsAnError`.
- **Script:** None; the tests use the JDBC driver on a socket.
- **Cost:** Not timed.
