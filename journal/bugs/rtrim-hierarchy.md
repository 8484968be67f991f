# An SQLite hierarchy under `RTRIM` missed rows

- **Found by:** a model testing the catalog fixes.
- **How it showed:** In a table that references its own composite key, rows that differ in trailing spaces did not join. 0.2.0 does the same.
- **Cause:** A spelling group needs an index, and only those under `BINARY` and `NOCASE` count.
- **Fix:** The first column of a composite primary key counts as indexed for a spelling group. Not timed.
- **Test:** `SqliteKeysTest.hierarchyUnderRtrimReadsInOneSpelling`.
- **Script:** `rtrim_hierarchy_misses_rows.py`.
