# A member that had been silent for a minute still delayed queries

- **Found by:** a model attacking the [wait for a silent member](brief-silence-in-long-query.md).
- **How it showed:** After 50 s without queries, one with a timeout of 30 s waited 5 s for a member that had been paused all along. One with 400 s then waited 46 s.
- **Cause:** The wait started again whenever an unused suspicion had expired, and had no upper limit.
- **Fix:** It counts from the first suspicion since the last connection, and is at most 15 s.
- **Test:** `NettyTransportTest.suspectedTimeOutlastsAnExpiredSuspicionAndEndsWithAConnection` and `DispatcherTest.longestTimeoutDoesNotWaitAMinuteForAPausedPeer`.
- **Script:** `long_queries_with_paused_member.py`: 1.5 s, for the attempt to connect, and 16 ms.
- **Cost:** A member that is silent at the first connection after an outage is not waited for, as in 0.2.0.
