# A flushed statement kept its layout for the next one

- **Found by:** a model testing the fixes of the clients.
- **How it showed:** After Parse, Describe and Flush, and then `accept-layout`, the session's next query got `42601` for the new column. The previous release answered.
- **Cause:** The fix of [the stale layout](postgres-stale-layout.md) ended a statement only at Query, Execute or Sync.
- **Fix:** Parse and Query also start a new one, with its own layout and timer.
- **Test:** `PostgresServerTest.flushedStatementKeepsNoLayoutForLaterOnes`.
- **Script:** `postgres_flush_keeps_stale_layout.py`: exit status 0, with and without `--control`.
- **Cost:** Each Parse reads the layout.
