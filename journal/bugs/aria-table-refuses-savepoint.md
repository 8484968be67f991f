# An Aria table kept a MariaDB peer from starting

- **Found by:** a model, while it tested the stored views of each storage engine.
- **How it showed:** "The storage engine for the table doesn't support SAVEPOINT", also for the InnoDB tables of that database. 0.2.0 ran it.
- **Cause:** Each table was described under a savepoint, which MariaDB refuses once the transaction has opened an Aria table.
- **Fix:** Only PostgreSQL, whose transactions end at an error, gets savepoints.
- **Test:** `ServerSchemaTest.publishesTablesBesideAnAriaTable` failed before.
- **Script:** `connectors/catalog_keys_and_views.py aria` exited with 1 before the fix, and with 0 after it.
- **Cost:** None.
