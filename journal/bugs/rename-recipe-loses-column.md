# The recipe for renaming a column lost the values of relayed rows

- **Found by.** A model testing mappings.
- **Symptom.** A member published a column under two names, as the manual said. Once a neighbour read the new name, relayed rows had NULL there.
- **Cause.** The view copies the column only in stored rows. The recipe did not say that the incoming mappings must fill both names, and it dropped the table's foreign keys.
- **Fix.** The recipe gives the order of the steps, and declares `references`. The answers followed the saved mappings, so they do not change. `EmptiedColumnCheck` warns at a save that takes either step too early.
- **Test.** `ColumnLossTest.warnsIfOnlyOneOfTwoMappingsMovesToAnotherColumn` fails without the check.
- **Script.** `rename_recipe_loses_column.py` exits with 0 because of the warning. Its `--control` follows the new recipe, and gets all rows.
- **Cost.** A save reads the rules of the neighbouring mappings twice more; this was not timed.
