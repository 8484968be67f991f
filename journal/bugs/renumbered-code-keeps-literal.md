# A renumbered code table swapped senders and addressees

- **Found by.** A model testing mappings.
- **Symptom.** After the rows of `role` got other numbers, rules with `role_id = 1` gave addressees as senders, and nothing was reported.
- **Cause.** `MappingBaseline` compared expressions and types, but not the code row that a literal names.
- **Fix.** `CodeLiterals` finds the codes that a rule writes, compares or translates, in a column that references a code table or is its key. The rule breaks if such a row is gone or has other cells (`CodeRowMatcher`). A range or pattern names all rows.
- **Test.** `RetainedLayoutTest.renumberedCodeBreaksTheRulesThatNameIt` fails without the fix.
- **Script.** `renumbered_codes_swap_roles.py` exits with 0.
- **Cost.** A corrected label also breaks the rules that name its row, until they are saved again. A renumbering before the upgrade is not found, because a rule that never broke has no baseline, and the earlier rows are erased with their version (`codes_renumbered_before_upgrade.py`).
