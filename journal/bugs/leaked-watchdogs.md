# Lock waits leaked watchdogs

- **Found by:** a model testing the connectors.
- **How it showed:** One slow query opened 14 connections.
- **Cause:** A repeated `beginSnapshot` replaced the watchdog without stopping it.
- **Fix:** It stops the previous one.
- **Test:** `ServerConnectionTest.repeatedSnapshotLeavesNoWatchdog`.
- **Script:** `connectors/mariadb_leaked_watchdogs_flood_server.py` exits with 0, with and without `--control`.
- **Cost:** None.
