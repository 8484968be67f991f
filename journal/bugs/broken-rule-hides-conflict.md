# A conflict was saved while the other mapping of its cycle was broken

- **Found by:** a model testing mappings.
- **Symptom:** Rename a column, save a mapping with a swap, restore the column: `complete` answers held swapped rows. A test confirmed the related lead that renumbered code rows got no check.
- **Cause:** A save is checked without the broken rules, and rules that fit again were checked only for unbounded cycles.
- **Fix:** `ResumptionCheck` compares the graph with the mappings, defaults and code rows from before the break, and suspends a resumed mapping that has a new conflict. It also checks the mappings into a peer whose code rows were changed or deleted. The stored reason quotes no row.
- **Test:** `MappingValidatorTest.restoredMappingStaysBrokenWhileItWouldCloseARefusedCycle`, `overlappingBreaksKeepOnlyAnEarlierConflict` and `renumberedCodeRowsBreakTheMappingThatWritesTheOldNumbers`.
- **Script:** `mappings/broken_mapping_hides_round_trip.py` passes, also with `--control`.
- **Cost:** Such a layout change takes as long as a save. If the break is older than the retained history, an earlier conflict suspends the mapping too.
