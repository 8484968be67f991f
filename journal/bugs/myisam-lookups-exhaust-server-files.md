# One `COUNT` on MyISAM tables used up the server's file descriptors

- **Found by:** a model testing the connectors. 0.2.0 has it.
- **How it showed:** With `records: {party: letter_id}`, a count of 20,000 rows took MariaDB or MySQL to its `open_files_limit`. The answer was `database_error`, and the application's statements failed with "Too many open files".
- **Cause:** Each row looks up its parent, and `ReadSet` repeated all lookups in one `UNION ALL`. Each branch opens the table's data file.
- **Fix:** `ReadSet` repeats equal reads once, and replaces over 256 reads of one kind by a read that covers their rows. For distinct integer keys, its checksum is the sum of theirs.
  Other reads can share rows, as `a` and `A` do. They are verified in batches of 256, each beside the covering read, whose unchanged checksum shows that all batches saw the same rows.
- **Test:** `ServerSnapshotTest.validatesManyLookupsWithFewOpenTables`. Script: `myisam_count_exhausts_server_files.py`.
- **Cost:** The batches take quadratic time, and over 256 ranges are covered by a scan. One run each of that count, on a loaded machine:

| Key | MariaDB | MySQL | Most open files |
| --- | --- | --- | --- |
| Integer | 5.3 s | 5.5 s | 75 |
| Text | 20 s | 29 s | 331 |
