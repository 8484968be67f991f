# Each round of a join waited for a locked database again

- **Found by:** a model checking recorded requests, as a lead.
- **How it showed:** A join of six rounds lost all rows at timeouts of 500 and 1,000 ms, once each.
- **Cause:** Later rounds skipped only peers that had timed out, and a lock ends as `database_error`.
- **Fix:** They also skip a peer whose database has failed in a round of 50 ms or more.
- **Test:** `RowFetchTest.slowDatabaseErrorIsWaitedForOnlyOnce`.
- **Script:** None.
- **Cost:** Such a peer, which is unreached, gives no rows in later rounds either.
