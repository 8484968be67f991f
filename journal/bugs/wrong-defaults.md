# A default let suppressed or mislabelled rows pass a filter

- **Found by.** A model testing the mappings.
- **Symptoms.** A suppressed letter returned from a cycle without its flag, and passed `WHERE suppressed = 0`. The manual's relay rule beside an `ONLY` rule gave a French letter the default `de`.
- **Cause.** Only 256 sample rows were run around a cycle, and `ONLY` rules not at all. Nothing compared two rules off a cycle.
- **Fix.** Both are decided on the mappings. `DefaultCycleCheck` follows a stored row by its record through the rules that do not test its flag. `DefaultCheck` finds a rule that yields another's rows with the default. A save and a change of `defaults` are refused, and `network check` lists both. The advice and the drafts write `NULL` in a relay rule.
- **Tried first.** Following columns instead of rows. In `examples/catalogs`, a letter's identifier then seemed to return with a person, who shares its table. The final check still found one true case there: private persons left Omeka without a filter.
- **Rejected.** Passing a default on with a copied column. A flag that was dropped earlier on a saved cycle would then return as public.
- **Not covered.** Mappings that an earlier release or the first `cluster up` loaded stay in force (`KeyLimitsTest`). Any condition on the flag counts as a filter, so only the sample finds a wrong one. The search ends after 2 s.
- **Test.** `AdviceTest` follows each remedy and checks the rows.
- **Scripts.** `suppressed_row_returns_from_cycle.py` and `only_idiom_applies_default.py`.
- **Cost.** A cycle that drops a column with a default is refused even while all rows have that default. An earlier form of the search took at most 0.5 s on generated networks of 200 to 300 peers.
