# Siblings of an unpublished parent lost their indexes

- **Found by:** a model testing the catalog fixes. 0.2.0 does not have it.
- **How it showed:** Two SQLite tables of 1,000,000 consistent rows had indexed, case-sensitive foreign keys to an unpublished `NOCASE` column. Their join for one row was nearly always `partial`. 0.2.0 took 53 ms.
- **Cause:** [An earlier fix](siblings-of-unpublished-parent.md) read them in the parent's spelling, which a case-sensitive index cannot find.
- **Fix:** If one sibling would lose its index, all keep their stored spelling.
- **Test:** `SqliteKeysTest.childrenOfAnUnpublishedParentKeepTheirIndexes` failed before.
- **Script:** `retest-catalog/large_tables.py siblings` exited with 1 before, and with 0 after.
- **Cost:** In such siblings, `Box` and `BOX` do not join, as in 0.2.0. No foreign key links those two rows. They join if the parent is published.
