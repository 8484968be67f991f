# A view in place of a table made a saved mapping cross rows

- **Found by:** a model testing mappings.
- **Symptom:** Without `primary_keys` for the view, a `complete` answer had 4 pairs of title and sender in place of 2.
- **Cause:** The clauses were computed again for the new layout, and nothing compared them with the earlier ones.
- **Fix:** A rule is broken if a key gets another clause, or loses a linked column or `peer_scoped`. See [the baseline](layout-change-rebinds-rule.md). `peer check-layout` reports it too.
- **Test:** `MappingBaselineTest.breaksTheRulesOfAKeyThatWouldGetAnotherClause` and `breaksTheRulesThatLoseANaturalKeyOrItsScope`.
- **Script:** `mappings/view_in_place_of_table_crosses_rows.py` now exits with 0, also with `--control`.
- **Cost:** Availability: declaring a further key can also change a clause, and then needs a save of the mapping.
