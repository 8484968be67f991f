# A database connection that was lost silently blocked a member and its publishes

- **Found by:** a model testing the connectors, and a model testing snapshots.
- **How it showed:** Queries were `overloaded`, and `POST /v1/publish` never responded.
- **Cause:** Snapshots had no read timeout, and the watchdog covered only statements with a deadline.
- **Fix:** A fixed timeout would fail the export of a slow view. So after each 5 s without a byte, `MonitoredSocket` asks the server on another connection whether the statement runs.
- **Test:** `ServerConnectionTest.readFailsOnALostConnectionAndWaitsForASlowStatement`.
- **Script:** `connectors/silent_connection_loss_hangs_member.py` and `snapshots/publish_hangs_after_lost_database_connection.py` exit with 0, with and without `--control`.
- **Cost:** A brief connection for each 5 s that a statement is silent. An export fails if its server is unreachable for about 40 s.
