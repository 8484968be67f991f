# One query ended the coordinator and then the voters

- **Found by:** a model testing resource limits and process lifecycles.
- **Symptom:** `PARSE_TEXT(?, title, 1) IN (3,000 values)` with a template of 3 MB ended the coordinator and both stand-ins with `OutOfMemoryError`.
- **Cause:** `Functions.findPreimage` filled the template with each value. So did `TemplateDomains`, `DomainPushdown`, and `TermSimplifier` for a function around a `CASE`. `QueryForwarder` sent the query on after each exit.
- **Fix:** Converting a list may add 65,536 characters plus 128 for each value. Past that the function is evaluated on the rows. A query whose attempt ended without a reply is sent again once, and not at all if its request exceeds 64 KiB. It is still sent once, because an asker cannot tell a fatal query from an ordinary crash or pause.
- **Test:** `DomainPushdownTest.longTemplateIsNotFilledWithEachValue`, `PlannerTest.longConstantIsNotCopiedForEachListedValue`, `QueryRouterTest.queryIsNotResentAfterEachExitOfItsCoordinator`.
- **Script:** In `lifecycle/one_query_crashes_coordinator_and_voters.py` the query is complete and no process exits. The first rerun still failed, because its last, unrelated query timed out, at a load average of about 140 on 32 cores. A run with thread dumps passed. `--control` passes.
- **Cost:** A query gets 503 `outcome_unknown` if two coordinators fail during it, or one during a request over 64 KiB. A long list through a template of over 128 characters is searched by the prefix alone.
