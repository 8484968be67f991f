# A brief silence cost a member's rows, however long the timeout

- **Found by:** the history checker, as timeouts without a cause.
- **How it showed:** A member that was paused for 3 s was listed as `timeout` after 0.48 s, with a timeout of 60 s.
- **Cause:** A suspicion of silence failed every call to that member, and every later one.
- **Fix:** With more than 10 s left, `CallChannel` keeps a subquery and retries it every 50 ms, until the member has been suspected for an eighth of that time. If the check of a summary meets silence, such a query sends its subquery.
- **Test:** `DispatcherTest.peerThatGetsNoCpuForAMomentIsCoveredWithinALongDeadline` and `pausedPeerDelaysOnlyLongQueriesAndOnlyAtFirst`; `PredictionTest.peerThatMissesACheckIsCoveredWithinALongDeadline`.
- **Real processes:** That query was complete after 3.02 s. One with a timeout of 5 s was partial after 0.48 s, as before.
- **Cost:** With a timeout of 30 s, the first query after a longer pause took 4.07 s instead of 0.49 s, and the next ones 0.05 s. A relay of 0.2.0 does not wait.

## Open: a pause delays a long query by more than 500 ms

A member that resumes after 3 s and one that stays paused have sent the same after 500 ms. A query that gives up then loses the rows of the first, and one that waits is delayed by the second.
No rule avoids both, so the timeout chooses: a query with up to 10 s left gives up. `DispatcherTest.pausedPeerDelaysALongQueryOnlyUntilItIsSuspected` is expected to fail.
