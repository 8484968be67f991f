# A rule for an unrelated table made a copied key cross rows

- **Found by:** a model testing the fixes of keys and layouts.
- **How it showed:** Two letters in Box 7 gave 4 pairs of title and sender in a `complete` answer, three mappings away. Release 170d5c1c gave the right 2.
- **Cause:** The fix for table-by-table copies replaced clause 1 by clause 4 in every mapping that copies a natural key and writes a second table.
- **Fix:** `InheritedLinks` replaces the clause only on a path on which another column takes the key.
- **Test:** The case `key_copy_beside_unrelated_table`.
- **Script:** `copied_key_loses_row_identity.py` exited with 1, and now exits with 0, also with `--control`.
- **Cost:** The planner also matches stored rows with the rules of such a path. By the code, stored rows that repeat a declared primary key are then grouped by value, as before this fix, while the reference evaluator keeps them apart.
