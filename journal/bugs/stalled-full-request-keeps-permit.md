# A member that stalled after its probes kept the permit for large queries

- **Found by:** a model testing the fix of [refusals by a slow member](slow-member-causes-refusals.md).
- **How it showed:** Six of ten queries, one a second, got 429 at an idle coordinator.
- **Cause:** The permit was freed only for stalled probes.
- **Fix:** `Execution` also frees it once only stragglers are outstanding and nothing has arrived for 400 ms more.
- **Test:** `RowFetchTest.peerThatStallsAfterItsProbesFreesTheLargePermit`.
- **Real processes:** None of the ten got 429.
- **Cost:** A large result that takes over 500 ms looks the same, so more large queries can resume together. Their memory is still counted. Not timed.
