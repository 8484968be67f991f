# The rows of a MERGE table merged into one record

- **Found by:** a model testing queries.
- **How it showed:** Two underlying tables each had the id 1. `COUNT(*)` was 1, and a lookup of that id gave one row. A partitioned PostgreSQL table whose primary key was not yet valid merged records too.
- **Cause:** The peer trusted keys that the server does not enforce across the underlying tables.
- **Fix:** Neither table has a primary key in the layout. The unique columns of a `MERGE` table are scanned, since the server's lookup ends at the first row.
- **Test:** `ServerSchemaTest.keysDoNotCoverTheTablesOfAMergeTable` and `invalidPrimaryKeyOfAPartitionedTableIsNoKey` failed before.
- **Script:** `queries/mariadb_merge_table_merges_records.py` exited with 1 before the fix, and with 0 after it.
- **Cost:** Those tables get a new layout, and those columns use no index. Not timed.
