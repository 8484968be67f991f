# A `TINYINT(1)` key lost joined rows

- **Found by:** a model testing queries.
- **How it showed:** Only the ids 0 and 1 joined.
- **Cause:** The key was published as a boolean.
- **Fix:** It is an integer in a primary key, if unique, or if it references an integer.
- **Test:** `ServerSchemaTest.joinsRowsThatAForeignKeyLinks`.
- **Script:** `queries/declared_key_loses_records.py` exits with 0, with and without `--control`.
- **Cost:** The column's type changes, unless `types` says `boolean`.
