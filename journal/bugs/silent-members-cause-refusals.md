# Queries that waited for paused members made others get 429

- **Found by:** a model attacking the [wait for a silent member](brief-silence-in-long-query.md).
- **How it showed:** With two of seven members paused and 20 queries a second with a timeout of 60 s, 48 of another token's 120 queries with the default timeout got 429.
- **Cause:** Any number of queries could wait, and each kept its permit at the coordinator.
- **Fix:** At most 16 calls of a `CallChannel` wait. The others list the member as `timeout` at once.
- **Test:** `DispatcherTest.fewQueriesWaitForOnePausedPeer`.
- **Script:** `paused_members_cause_refusals.py`: no query got 429, and the longest of those 120 took 31 ms.
- **Cost:** Under load, a brief silence costs the member's rows in the other long queries, as in 0.2.0.
