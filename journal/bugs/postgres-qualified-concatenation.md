# `'a' OPERATOR(pg_catalog.||) 2 * 3` was 0

- **Found by:** a model testing the fix for [concatenated arithmetic](postgres-concatenated-arithmetic.md).
- **How it showed:** In queries without a published table, this spelling of `||` bound tighter than arithmetic, and wrote a boolean as `1`.
- **Cause:** `OperandWriter` recognizes only the bare operator.
- **Fix:** `CatalogTranslator.removeQualifiers` removes the `OPERATOR()` around `||`.
- **Test:** Two cases of `PostgresServerTest.expressionWithoutATableHasItsPostgresValue` failed before. Script: `concatenation.py`.
- **Similar cases:** [Arithmetic in `OPERATOR()`](postgres-qualified-arithmetic.md) and [`regclass`](postgres-regclass-text.md).
- **Cost:** Not timed.
