# A primary key that reads in its parent's spelling merged records

- **Found by:** a model testing the catalog fixes.
- **How it showed:** The rows `('Box', 1)` and `('BOX', 1)` of a case-sensitive primary key referenced one `NOCASE` row. They had one `RECORD_ID` and counted once. 0.2.0 does that only if the parent is published.
- **Cause:** The table keeps its key, although respelling makes two values equal.
- **Fix:** **Still open**, and not tried. Dropping the key would change the record ids of every such table, also without a collision.
- **Test:** `SqliteKeysTest.respelledPrimaryKeyStaysUnique` is expected to fail.
- **Script:** `respelled_primary_key_merges_records.py`.
