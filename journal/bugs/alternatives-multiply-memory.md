# `OR` conditions multiplied lists and rules without a limit

- **Found by:** a model testing resource limits and process lifecycles, as two leads.
- **Symptom:** A query with 100,000 `IN` parameters and 256 alternatives kept one or two cores busy 4 to 7 s after its deadline. A mapping of 256 rules with 256 alternatives was reported to keep 100 MiB at each coordinator, and a member's quota admitted 16.
- **Cause:** Each limit bounded one factor, and none the product.
- **Fix:** A query has at most 2,097,152 listed values in all its alternatives. A save may not raise the alternatives of all rules into one member above 131,072.
- **Test:** `PlannerTest.refusesALongListInEachOfManyAlternatives`, `MappingValidatorTest.limitsTheAlternativesOfAllMappingsIntoOneMember`.
- **Script:** None.
- **Cost:** Two new reasons for 413.
