# A primary key that reads in its parent's spelling merged records

- **Found by:** a model testing the catalog fixes.
- **How it showed:** The rows `('Box', 1)` and `('BOX', 1)` of a case-sensitive primary key referenced one `NOCASE` row. They had one `RECORD_ID` and counted once. 0.2.0 does that only if the parent is published. In PostgreSQL, a `varchar` key that references a `char(n)` showed it too.
- **Cause:** The table kept its key, although respelling made two values equal.
- **Fix:** A key column that lacks its parent's collation gets a key check, as [a `DATE` key does](sqlite-date-key-with-times.md), and the table has no key once two rows collide. Without a collision, the record ids stay. The check groups the rows only if some value is respelled.
- **Test:** `SqliteKeysTest.respelledPrimaryKeyStaysUnique` was expected to fail before. `respelledPrimaryKeyEndsWithItsFirstCollision`, there and in `ServerSchemaTest`, has a collision that a later commit makes.
- **Script:** `respelled_primary_key_merges_records.py` and `key_checks.py` exit with 0; the second exited with 1 before.
- **Cost:** [A later fix](key-check-after-each-commit.md) limits the check to the readers of a respelled key. Before it, in an SQLite table of 1,000,000 rows, the first lookup after a commit took 101 ms, or 2,512 ms with a respelled value, against 15 ms before. These are medians of 7 on a loaded machine. On PostgreSQL, with 200,000 rows and about ten commits a second, three clients got 612 lookups in 20 s against 2,318, all `complete`; as one statement, the check had let through 81, two of them `partial`. Other tables, keys under their parent's collation, and the queries of snapshot members pay nothing. A server without a change token checks in each transaction; that was not timed.
