# Foreign keys that store the same text stopped joining

- **Found by:** a model testing the catalog fixes.
- **How it showed:** Two columns stored `BOX` and referenced the unpublished `Box`. One had a second foreign key. Their join was `complete` and empty; 0.2.0 gave the row.
- **Cause:** [The fix for siblings](siblings-of-unpublished-parent.md) respelled only the column with one foreign key.
- **Fix:** An unpublished parent gives its spelling to no sibling if one has several foreign keys or is in a spelling group.
- **Test:** `SqliteKeysTest.siblingsThatStoreOneTextReadAlikeIfOneHasAnotherSpellingSource` failed before.
- **Script:** `sibling_with_second_parent_loses_join.py`.
- **Cost:** Such siblings do not join if their stored spellings differ, as in 0.2.0. Not timed.
