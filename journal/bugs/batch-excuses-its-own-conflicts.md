# `mapping apply` saved two mappings that `put` refuses

- **Found by:** a model testing mappings.
- **Symptom:** Two files with the same swap were saved without a warning, and answers held swapped rows. Two leads were confirmed by tests: a file renamed with `--prune` was refused for a conflict that it already had, and a new conflict was dropped silently once earlier ones had used up the steps.
- **Cause:** The graph "before" was built for each mapping by reverting only that one, so each new conflict excused the other.
- **Fix:** `MappingChecker.checkEdits` compares all mappings of a change with the saved graph. A deleted mapping is the previous version of a new one between the same peers. An undecided conflict gives a `not_checked` warning.
- **Test:** `MappingValidatorTest.twoMistakesInOneChangeDoNotExcuseEachOther` and `renamedMappingIsNotRefusedForAnEarlierConflict`, `SampleCheckTest.warnsOfAConflictAfterEarlierOnesHaveUsedUpTheSteps`.
- **Script:** `mappings/apply_skips_round_trip_refusal.py` passes, also with `--control`.
- **Cost:** The mappings of one change share the 6 s of the sample check, so a large change can get a `not_checked` warning.
