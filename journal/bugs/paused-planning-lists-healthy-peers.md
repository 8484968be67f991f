# A coordinator that was paused in planning listed healthy peers

- **Found by:** `bench/check-history` with `SEED=411 SNAPSHOTS=1`: one of 15,508 answers listed 11 healthy peers as `rewriting_limit`. Its record is lost, so the cause below comes from reading.
- **Cause:** Planning that reaches its deadline gives that reason. The check that refuses the answer of a coordinator that was paused beyond its deadline looked only for `timeout`.
- **Ruled out:** `PlanCache` keeps no plan that timed out, and a waiting query searches for itself. The meters throw, and so leave no memo.
- **Tried:** Reporting a deadline in planning as `timeout` (660c0580). It was undone: 0.2.0 promises `rewriting_limit` there, and the random tests had to accept more.
- **Fix:** Past the coordinator's deadline, an answer with either reason becomes 503.
- **Test:** `QueryRouterTest.coordinatorThatIsPausedBeyondTheDeadlineGivesARefusalInsteadOfTimeouts`.
- **Script:** A second run of that seed did not show it, even before the fix.
- **Cost:** None before the deadline.
