# Planning over composed functions ignored the deadline

- **Found by:** a model testing resource limits and process lifecycles.
- **Symptom:** Behind six mappings with 50 `SUBSTR` calls each, two lookups kept cores busy long after their deadline.
- **Cause:** Each mapping multiplied the term by 50, and the planner walked it as a tree.
- **Fix:** A composed term has at most 32,768 nodes, or 32 MB of constants. Past that the plan lists the peers behind as `rewriting_limit`, and the chase covers them if they are few. Reading the deadline in each walk would not do, because a subquery encodes the term as a tree too.
- **Test:** `PlannerTest.composedFunctionsStopAtASizeLimit`.
- **Script:** `lifecycle/composed_functions_outlive_deadline.py` passes with two complete answers and an idle coordinator, also with `--control`.
- **Cost:** Each substitution measures its arguments. Not timed.
