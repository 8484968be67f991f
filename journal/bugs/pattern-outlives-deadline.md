# A pattern kept a member busy after its deadline

- **Found by:** a model testing the clients.
- **How it showed:** Four public searches with 3,900 underscores took a core for 30 s.
- **Cause:** `WorkBudget` counted rows, whatever their cost, and one match could not be stopped.
- **Fix:** Reads are charged by length. `LIKE`, `MATCH`, the text functions and substring searches charge their steps to `EvaluationMeter` while they run. `UPPER` and `LOWER` convert in chunks, since the JDK is quadratic in letters such as ß. Without a deadline, as in the planner, one evaluation may take 2^28 steps.
- **Test:** `EvaluationLimitsTest.deadlineStopsTheSearchInOneValue` and `fewLongRowsUseUpATimeSlice`; `OneWayFunctionsTest.caseConversionTakesLinearTime` and `patternTestWithoutADeadlineIsBounded`.
- **Script:** `clients/public_like_pattern_blocks_member.py` and `deadlines/word_search_blocks_deadline_timer.py`: exit status 0, with and without `--control`.
- **Cost:** Subqueries on long texts leave the quick queue sooner.
