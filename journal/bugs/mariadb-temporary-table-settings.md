# Limits on temporary tables changed the values of MariaDB views

- **Found by.** A model testing the clients and connectors.
- **Symptom.** `COUNT(DISTINCT text)` gave invented counts and hidden rows, or hung. `GROUP_CONCAT(DISTINCT ... ORDER BY ...)` kept one name of three.
- **Cause.** Two settings guarded against the row that a recursion loses when its table moves to disk. The server drops the error of `tmp_disk_table_size = 1024`, and sizes its duplicate filter by `tmp_memory_table_size = 0`.
- **Fix.** Both are gone. A subquery reads in memory, and is repeated under `big_tables` if the session's count of tables on disk has grown. All other reads use `big_tables` at once. A server without that variable gets `tmp_memory_table_size = 0` only for SQL with a visible recursion and no `DISTINCT`, which was not run.
- **Test.** `ServerReadTest.storedViewCountsDistinctTexts` and `storedViewConcatenatesDistinctNames` fail without the fix.
- **Script.** `mariadb_view_count_distinct_is_wrong.py`, `mariadb_view_group_concat_drops_values.py` exit with 1 before the fix, and with 0 after it.
- **Cost.** Three more statements for each read of a stored view. Over HTTP, the median lookup took 19.7 ms for 19.4, and 44.5 ms for 38.9 in a view that groups 90,000 rows. A publish groups on disk.
