# Queries failed after their coordinator had left

- **Found by.** A model testing the core.
- **Symptom.** For up to 20 s after a coordinator's leave, other members answered 503, or 403 "this peer has left".
- **Cause.** A member that polls the leaving voter or a silent one keeps its old directory, and passed on the departed coordinator's refusal.
- **Fix.** After either refusal, the asking peer refreshes its directory. If the coordinator is no longer listed, it sends the query to another.
- **Test.** `CoordinatorLeaveTest`. Which voter a member polls is random, so it can miss the bug.
- **Script.** `members_get_503_after_voter_and_coordinator_leaves.py` and `members_get_403_after_coordinator_leaves.py`.
- **Cost.** Without a majority, a forwarded query's 503 comes up to 500 ms later.
