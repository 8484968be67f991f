# A deadline in planning was reported as `rewriting_limit`

- **Found by:** `bench/check-history` with `SEED=411 SNAPSHOTS=1`: one of 15,508 answers listed 11 healthy peers so. Its record is lost, so the cause below comes from reading.
- **Cause:** Four paths gave that reason for an expired or cancelled deadline: a node that the search closed, a subquery skipped at the cutoff, an aborted search, and a goal of a
  network-scoped mapping, whose warning also blamed the mappings. A mapping's sample gave it for any gap. A query whose coordinator was paused in planning thus escaped the check that refuses
  a late answer with `timeout` peers. Release 0.2.0 has the same paths.
- **Ruled out:** `PlanCache` keeps no plan that timed out, and a waiting query searches for itself. The meters throw, and so leave no memo. `ChaseCache` only affects peers that a plan already lists.
- **Fix:** Those paths give `timeout`, unless the peer is also behind a limit or a broken mapping. Past the coordinator's deadline the query gets 503, as for any other `timeout`. Before it, the answer stays `partial`.
- **Test:** `PlannerTest.expiredDeadlineIsATimeoutAndIsNotCached`, `cancelledSearchIsATimeoutAndIsNotCached` and `deadlineBeforeADerivedGoalIsATimeout`. The random tests accept `timeout`
  only for the peers that the plan lists with it.
- **Script:** The history check was not repeated.
- **Cost:** 0.2.0 documented `rewriting_limit` for this case.
