# One query ended every member that it reached

- **Found by:** a model testing the clients.
- **How it showed:** 200 concatenated results of nested `REPLACE` gave `OutOfMemoryError` at three members.
- **Cause:** Only one result of `REPLACE` had a limit. Concatenations, templates, the values of one row and a coordinator's computed columns had none.
- **Fix:** `EvaluationMeter` charges each text before it is built, to one limit for the process. Members, coordinators, mapping checks and the chase use it. The reference evaluator's `REPLACE` now overflows like that of `core`, and the planner leaves a growing `REPLACE` of a mapping's constant to the member.
- **Test:** `EvaluationLimitsTest.intermediateTextsOfOneRowCountTogether` and `textThatExceedsTheHeapIsARowLimit`, `QueryExecutorTest.refusesComputedColumnsThatWouldFillTheHeap`, `PlannerTest.constantOfAMappingIsNotExpandedByThePlanner` and `ScalarsTest.overflowOfReplaceAgrees`. `EvaluationLimitsTest.memoryThatOtherQueriesHoldIsAnOverload` checks a member's reason `overloaded`.
- **Script:** `clients/concatenation_crashes_members.py`: exit status 0, with and without `--control`. With 190 such values as columns, over a join, over a mapping's constant, and in a checked and a saved mapping, no peer ended either.
- **Cost:** Computed texts beyond a sixth of the heap, or 256 MiB, give `row_limit`, `overloaded`, 413 or 429. Each call looks up the thread's meter, which was not measured.
