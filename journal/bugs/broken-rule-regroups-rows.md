# A broken rule for another table emptied a `complete` answer

- **Found by:** a model testing mappings.
- **Symptom:** After `image.url` was renamed, a query for letters with sender and addressee returned 0 rows in place of 2.
- **Cause:** Without the broken rule all uses of the key read one table, so it went from clause 4 to clause 2, or to clause 1.
- **Fix:** While rules are broken, a key that has clause 4 in [the baseline](layout-change-rebinds-rule.md) keeps it (`Rule.valueKeyColumns`). The answer stays `complete`, with both rows.
- **Test:** `MappingBaselineTest.keepsGroupingByValueWithoutTheRuleOfAnotherTable`.
- **Script:** `mappings/broken_rule_regroups_other_rules.py` now exits with 0, also with `--control`.
- **Cost:** None.
