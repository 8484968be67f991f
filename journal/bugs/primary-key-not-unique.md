# A primary key that is not unique merged records

- **Found by:** a model testing the connectors, and a model testing queries.
- **How it showed:** `COUNT(*)` was 1 for a row and an inheriting row with one id, and for two timestamps of one day under `types: date`.
- **Cause:** The layout had the database's key although its published values can repeat.
- **Fix:** The layout omits such a key, unless `primary_keys` lists it. The column stays local.
- **Test:** `ServerSchemaTest.primaryKeyDoesNotCoverInheritingTables` and `dateOfATimestampKeyIsNoKey`.
- **Script:** `queries/declared_key_loses_records.py --inheritance` exits with 0, with and without `--control`.
- **Cost:** Such a table gets a new layout.
