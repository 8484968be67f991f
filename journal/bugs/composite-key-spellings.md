# A case-insensitive composite foreign key lost linked rows

- **Found by:** a model testing queries.
- **How it showed:** In a hierarchy with the key `(fonds, num)` and the rows `StA 1`, `STA 2` and `STA 3`, each the child of the one before, a self-join gave 1 of 2 rows. A column in two composite keys joined only one of its parents.
- **Cause:** Each row read as one parent's stored spelling, while that parent read as its own parent's, and the second key's parent as neither.
- **Fix:** `SpellingGroups` finds the columns that such keys connect. They all read a value as the first row with it in their parents spells it, in the order of the key, so that an index finds that row. A group without those indexes, with mixed collations, or with a view for a parent still follows one key for each row.
- **Test:** `joinsAHierarchyAndAColumnOfTwoCompositeKeys` in `SqliteKeysTest` and `ServerSchemaTest` failed before.
- **Script:** `queries/composite_foreign_key_loses_rows.py` exited with 1 before the fix, and with 0 after it.
- **Cost:** The parents in such a group also cost a lookup for each row, and can read in another row's spelling. Their indexes serve only equality. One scan of 40,000 such rows took 0.4 s on MariaDB, 0.8 s on SQLite, 5.5 s on PostgreSQL and 14 s on MySQL, on a loaded machine, until [a later fix](hierarchy-scan-times-out.md).
