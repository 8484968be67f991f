# A scan of a hierarchy with a composite text key timed out

- **Found by:** a model testing the catalog fixes.
- **How it showed:** 40,000 rows with ten values in the text column were always `partial` on MySQL, and took 4 s on PostgreSQL with `citext`. If that column was not the key's first, SQLite and PostgreSQL timed out too. 0.2.0 took 0.4 to 1 s.
- **Cause:** [Each row looks up the first row with its value](composite-key-spellings.md). MySQL prefetches 100 rows for that, PostgreSQL compares a whole index page, and without an index in the key's order each lookup sorted all equal rows.
- **Fix:** On those two servers, a statement looks up each of the first 256 values once. SQLite names an index instead of sorting. A PostgreSQL key that does not start with the column follows one parent for each row, as in 0.2.0, and so can miss spellings.
- **Test:** `ServerSpellingTest.scanLooksUpEachRepeatedValueOnce` and `SqliteKeysTest.hierarchyLooksUpASpellingWithoutSorting`.
- **Script:** `retest-catalog/scan_cost.py ENGINE hierarchy reversed` exited with 1 before, and with 0 after: 0.3 to 0.6 s on each engine once warm.
- **Cost:** Up to 256 lookups for each statement that reads such a column. Rows with a later value still cost up to 40 µs on PostgreSQL and 60 to 120 µs on MySQL.
