# Any commit on a server drops a member's filters (open)

- **Found by:** the benchmark of [weak members](../weak-members.md#remaining-misses).
- **How it showed:** After a commit, a large member gets every subquery while it rebuilds its filters, which can open its circuit breaker. Its rows are then missing from `partial` answers.
- **Cause:** The change token covers the whole server, and names no table or row.
- **Fix:** None. Keeping a filter could miss a committed row. What remains is to make the rebuild or the unfiltered lookups faster, or to publish a snapshot.
- **Test:** `ServerTokenTest.filterSurvivesACommitInAnotherDatabase`, expected to fail. It shows the dropped filter, not the open breaker.
- **Script:** `bench/weak-members.js`, not run again.
- **Cost:** None.
