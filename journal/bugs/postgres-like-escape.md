# A backslash did not escape in LIKE on the PostgreSQL port

- **Symptom:** `LIKE 'MS\_12%'` found nothing.
- **Cause:** The query language has no default escape character, and the port passed the pattern on unchanged.
- **Fix:** `NetworkQuery` appends `ESCAPE '\'` to a pattern without one, and drops `ESCAPE ''`. Rewriting the pattern would miss parameters.
- **Cost:** A syntax error later on the same line names a column that is 12 too high for each such pattern.
- **Test:** `PostgresClientsTest.backslashEscapesInAPattern`.
