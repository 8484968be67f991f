# Some renumberings broke no rule, and some harmless edits did

- **Found by.** A model testing the fixes of layout changes.
- **Symptom.** After `(1, 'parent of', 'child of')` and `(2, 'child of', 'parent of')` swapped numbers, `role_id = 1` gave the other rows in a `complete` answer. So did `CAST(role_id AS TEXT)` after any renumbering.
  Filling an empty cell of a code row, or replacing an empty column, broke all rules that named the row.
- **Cause.** `CodeLiterals` compared the cells of two rows as sets, NULL included, and only literals named rows.
- **Fix.** `CodeRowMatcher` compares column by column. A column that has lost its name is compared with the new one at its index, or else with all new ones. A NULL cell may be filled, unless another row has exactly the earlier cells.
  An output that is computed from a local code column names all rows. A shared code means the same everywhere, so its copy names none.
- **Test.** In `RetainedLayoutTest`, five cases of `codeRowsAreComparedColumnByColumn` and both of `renumberedCodeBreaksTheRulesThatPassItsNumber` fail without the fix.
- **Script.** `code_table_changes.py` exits with 0.
- **Cost.** A rule that passes on a code's number breaks when any row of the table is edited or deleted.
