# A catalog's boolean never equalled `'f'`

- **Found by:** a model testing the clients and connectors. 0.2.0 has the bug too.
- **How it showed:** `pg_attribute WHERE attisdropped = 'f'` had no rows.
- **Cause:** SQLite compared the stored 0 or 1 with the text.
- **Fix:** `BooleanLiterals` casts a text literal or parameter that meets a boolean in a comparison, `IN`, `ANY`, `CASE`, `COALESCE` or `NULLIF`. It has the [limits of `BooleanColumns`](postgres-boolean-column.md).
- **Test:** `PostgresServerTest.textLiteralBesideABooleanIsABoolean` and `textArrayBesideABooleanHasBooleans` failed before. `parameterBesideACatalogBooleanIsABoolean` covers parameters.
- **Script:** `catalog_boolean_text_matches_nothing.py`.
- **Cost:** Not timed.
