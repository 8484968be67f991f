# SIGTERM cut a PostgreSQL query after 3 s

- **Found by:** a model testing the operator's tools.
- **How it showed:** The connection closed after 3 s instead of 6.
- **Cause:** The port had its own, shorter limit, and HTTP began to drain only afterwards.
- **Fix:** It drains for 6 s, and `ServerGroup` drains both ports together.
- **Test:** `PostgresServerTest.shutdownWaitsSixSecondsForARunningQuery`. `ServerGroupTest` fails if the servers drain one after the other.
- **Script:** `operations/sigterm_cuts_postgres_query.py` first exited with 1 in both modes, beside six other scripts on a saturated machine: psql was told of the shutdown 0.3 s after the signal, apparently before its query had started, and the control got a timely 503. Run by itself after `ServerGroup` was added, it exited with 0 in both, and in five of five more runs without `--control` at a load average of about 100.
- **Cost:** None.
