# An SQLite read did not yield to a writer without a journal

- **Found by:** a model testing the connectors.
- **How it showed:** `BEGIN EXCLUSIVE` and `journal_mode = MEMORY` got `database is locked`.
- **Cause:** Only a filled `-journal` file counted as a waiting writer. Scans and exports also looked only between rows.
- **Fix:** The writer's PENDING lock counts too. Scans look during a statement, and any statement fails once it has blocked a writer for 2 s. Where locks cannot be tested, as on a network file system, the journal remains the only sign.
- **Test:** `SqliteWriterTest`.
- **Script:** `connectors/sqlite_exclusive_writer_is_blocked.py` exits with 0, with and without `--control`.
- **Cost:** None.
