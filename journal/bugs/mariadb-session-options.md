# Two options of MariaDB and MySQL broke a member's sessions

- **Found by:** a model testing the connectors.
- **How it showed:** With the server default `completion_type=2`, the peer did not start ("Socket error"). With `?useServerPrepStmts=true` in a MySQL URL, prefix searches and searches for other scripts in `utf8mb3` and `latin1` columns were `database_error`.
- **Cause:** The first makes the server close the connection after each `ROLLBACK`. Under the second, MySQL converts each parameter to its column's character set, and refuses one that does not fit.
- **Fix:** `MariaDbDialect` sets `completion_type = 0` for its sessions, and turns the URL's option off.
- **Tests:** `ServerSnapshotTest.serverDefaultThatDisconnectsAfterATransactionIsOverridden` and `urlOptionForServerPreparedStatementsFailsNoSearch`. Script: `settings_matrix.py`.
- **Cost:** not timed.
