# A mapping with twelve lookup tables ended one leader after another

- **Found by:** a model testing resource limits and process lifecycles.
- **Symptom:** Saving the mapping, or adding a default at its target, ended voters with `OutOfMemoryError`. The test also showed that with six lookups the row passed the row limit of the check, so a `round_trip` was not refused.
- **Cause:** `RuleRunner` made a row for each combination of lookup keys, 4^k for k lookups, and tested its limit only between source rows.
- **Fix:** Past 64 combinations the check varies one key at a time. Those rows are a subset of the real ones. Computed text now counts toward the step limit, and the chase reads its deadline for each combination.
- **Test:** `SampleCheckTest.checksTheRoundTripOfARowWithManyLookups`.
- **Script:** `lifecycle/lookup_mapping_crashes_voters.py` (saved in 1.8 s) and `lifecycle/changed_default_crashes_each_leader.py` pass, also with `--control`.
- **Cost:** A row with four lookups is checked in fewer combinations than before.
