# Reordered columns swapped values under `SELECT *`

- **Found by:** a model testing mappings.
- **Symptom:** After a table was rebuilt with its columns in another order, `complete` answers had sender and addressee swapped. After `year` became text, `year >= 1700` compared text.
- **Cause:** Each version bound the saved text to its own layouts, and asked only whether it still compiled.
- **Fix:** `MappingBaseline` compares each rule with its meaning under the last layouts at which the mapping was intact: outputs, conditions and keys. A rule that differs is broken.
  The leader compares at each layout change, and saves its usual notice of broken rules. While that notice is in force, `BaselineFinder` reads the earlier layouts from the registry's
  history. Saving the mapping deletes the notice. Storing the baseline in the revision was rejected, because older voters drop unknown fields.
- **Test:** `MappingBaselineTest.breaksARuleOnlyIfItsValuesOrComparisonsChange`, `GraphCompilerTest`, and `MappingChangeTest.breaksAReinterpretedRuleUntilTheLayoutIsRestoredOrTheMappingIsSaved`.
- **Script:** `mappings/column_reorder_swaps_values.py` now exits with 0, also with `--control`.
- **Cost:** Availability: such rules give `partial` answers until the layout is restored or the mapping is saved. A partly broken mapping breaks wholly once its last intact version leaves the
  history. A layout change parses that member's mappings twice. No format changes. The leader and the coordinators must run this build, and a change that an earlier leader saved without breaking a rule is not found afterwards.
