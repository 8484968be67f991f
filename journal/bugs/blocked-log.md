# A blocked standard error stopped all queries

- **Found by:** a model testing deadlines.
- **How it showed:** With the terminal suspended, one logged failure delayed the next query by 10 s.
- **Cause:** The logger wrote synchronously, also on event loops.
- **Fix:** `AsyncLogStream` queues 2,048 writes for a thread of its own, and counts those that it drops. Every exit drains it, for a limited time.
- **Test:** `ProcessSupervisorTest.fullPipeBlocksNeitherTheLoggerNorTheExit`.
- **Script:** `deadlines/blocked_log_stops_queries.py` exits with 0, with and without `--control`.
- **Cost:** One thread. SIGKILL or an exhausted heap loses the lines that are still queued.
