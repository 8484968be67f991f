# One broken mapping discarded the prepared plans of all askers

- **Found by.** A model testing everyday events at 100 to 200 members.
- **Symptom.** After one rename at a small member, planning a new query took three times as long at every asker, also after the repair.
- **Cause.** A wide plan with any unplanned member counted as unusable, and was dropped for good.
- **Fix.** A wide plan stays usable if its only gaps are broken rules. A projection finds its own gaps from the wide goals at each broken mapping's target, with only its own columns (`KeptSearch.findLayoutGaps`). So a query that does not need the broken rule stays `complete`.
- **Test.** `WideSearchTest.preparedPlanServesBesideABrokenMappingAndAfterItsRepair` fails without the fix. `SharedPlanTest.projectedPlansListTheSameMembersBehindBrokenRules` compares rows and unreached members with those of direct searches.
- **Script.** `broken_mapping_discards_prepared_plans.py`.
- **Cost.** While a mapping is broken, each projection visits all edges once.
- **Open.** A wide plan that needs a join across members behind a network-scoped mapping is still dropped.
