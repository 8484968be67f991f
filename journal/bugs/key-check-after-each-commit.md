# Key checks made lookups in a large table time out

- **Found by:** a model testing the catalog fixes. 0.2.0 does not have it.
- **How it showed:** A table had 5,000,000 consistent rows, and a `DATE` in its SQLite key, or a key that references a `NOCASE` or `char(n)` parent. While another table got five commits a second, many or all lookups of one row were `partial`. 0.2.0 answered each in about 40 ms.
- **Cause:** The checks for [`DATE` keys](sqlite-date-key-with-times.md) and [respelled keys](respelled-primary-key.md) scanned the table for its first reader after each commit, for each new schema, and for `status`.
- **Fix:** Two rows can merge only in a query that reads the keys of both, and one of them then has another time or spelling than expected. `PublishedTable.KeyMonitor` reads the expected value beside the key, and only a difference starts the check. A new schema repeats no check that has passed, and `status` runs none.
- **Test:** `lookupOfAnUnambiguousRowScansNoKey`, in `SqliteKeysTest` and `ServerSchemaTest`, failed before.
- **Script:** `retest-catalog/large_tables.py` with `date_wal`, `date_rollback`, `nocase_many`, `nocase_typo` and `pg_char` had `partial` answers before, and none after. The medians went from about 4 s to between 47 and 94 ms, on a loaded machine.
- **Cost:** Each start still scans such a key, and so does a subquery that reads a respelled key after a commit. With 5,000,000 rows and one respelled key, `cluster up` took 42 s against 9 s in 0.2.0. `primary_keys` spares both scans.
