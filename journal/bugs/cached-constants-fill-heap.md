# Successive queries filled the coordinator's heap

- **Found by:** a model testing resource limits and process lifecycles.
- **Symptom:** Queries with a `CASE` list of 3 MB, each with one other label, ended a coordinator of 5 GB at query 98.
- **Cause:** The plan cache and the memos charged fixed sizes whatever their constants, and a plan kept one encoded copy for each member. `TemplateLanguage` cached 4,096 templates of any length.
- **Fix:** Both charge the constants, and the memos' budget for them is tested after each search. An encoding larger than its charge is held by a soft reference. Oversized templates are not cached.
- **Test:** `PlannerTest.longConstantCountsTowardTheMemos`. Only the script covers the encodings.
- **Script:** `lifecycle/cached_plans_exhaust_coordinator_heap.py` passes with 200 complete answers, also with `--control`.
- **Cost:** Such queries make the planner start over with empty memos sooner. Not timed.
