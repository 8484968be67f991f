# The planner tested patterns long after the deadline

- **Found by:** a model testing the fixes of the clients.
- **How it showed:** An `IN` list of 100 long values beside a long `LIKE` pattern kept the coordinator busy 17 s after the response.
- **Cause:** The planner had no `EvaluationMeter`, so each test had its own 2^28 steps.
- **Fix:** Splitting a query and each thread of a search run under a meter with their deadline. The planner memoizes only `too_large` as an incomplete result.
- **Test:** `PlannerTest.deadlineStopsThePatternTestsOfAQuery` and `deadlineStopsThePatternTestsOfASearch`.
- **Script:** `one_request_harms_peers.py` with `planner_long_like`: exit status 0, with and without `--control`.
- **Cost:** Not measured.
