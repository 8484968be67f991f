# A foreign key missed parents that differ in spelling

- **Found by:** a model testing queries.
- **How it showed:** Under a case-insensitive collation, `STA` referenced the rows `StA` and `sta`, and joined neither.
- **Cause:** The child reads as its parent's spelling, and there were two.
- **Fix:** Joins compare published values, so the child can equal both parents only if they equal each other. A referenced column that is not unique now reads in the first spelling of its equal values. Keys of several columns, and parents that a column of another collation references, keep their spellings.
- **Test:** `SqliteKeysTest.joinsAParentValueThatHasSeveralSpellings` failed before. `ServerSchemaTest` has it for MariaDB and PostgreSQL.
- **Script:** `connectors/catalog_keys_and_views.py spellings` exited with 1 before the fix, and with 0 after it.
- **Cost:** The row `sta` reads as `StA`, as its children do. Such a column costs a lookup for each row, and its index serves only equality. Not timed.
