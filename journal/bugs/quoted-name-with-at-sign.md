# A quoted table name with `@` could not be queried

- **Found by:** a model testing the clients, as a lead.
- **How it showed:** `SELECT * FROM "a@b"` got `unsupported_sql`, as did a column that such a name or alias qualifies.
- **Cause:** JSqlParser reads what follows `@` as a database link, also within quotes.
- **Fix:** `SqlLexer.maskQuotedName` masks `@` as it masks the dot.
- **Test:** `QueryParserTest.readsAQuotedNameWithAnAtSignAsOneName` failed before.
- **Script:** `leads.py`.
- **Cost:** Not timed.
