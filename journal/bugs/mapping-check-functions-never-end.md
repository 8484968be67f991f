# A text function kept a mapping check running after its timeout

- **Found by:** a model testing the fixes of the clients.
- **How it showed:** With a query token, `mapping check` of `TRIM`, `UPPER` or `SPLIT_PART` on a long text gave 503 after 60 s, and the coordinator stayed busy. So did `PARSE_TEXT` with seven placeholders on 300 words. Saving a mapping with 90 long conversions in its condition gave `outcome_unknown`, and the voter stayed busy.
- **Cause:** Checks and the chase use the reference evaluator's functions, which were quadratic or exponential. The sample check checked no deadline within a rule.
- **Fix:** They take linear time or charge their work. Templates are parsed without recursion, still by another method than in `core`. Both implementations share `CaseConverter`. `RuleRunner` stops them at the deadline of the check.
- **Test:** `SampleCheckTest.deadlineStopsTheFunctionsOfACondition`, and the four tests of long texts and templates in `ScalarsTest`.
- **Script:** `one_request_harms_peers.py` with each `check_` and `save_` case: exit status 0, with and without `--control`.
- **Cost:** A mapping whose check reaches its timeout is saved with a warning, as before.
