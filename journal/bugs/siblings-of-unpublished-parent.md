# Foreign keys to an unpublished parent did not join each other

- **Found by:** a model testing the catalog fixes.
- **How it showed:** `Box` and `BOX` referenced one case-insensitive row, and their join was `complete` and empty.
- **Cause:** Only a published parent gave its spelling.
- **Fix:** An unpublished one gives it too, if several published columns reference it. So that no unpublished text becomes readable, they must be local, or `shared` or `peer_scoped` must list the parent. A column that is its parent's only published child keeps its spelling, and so do all siblings if [one has a second parent](sibling-with-second-parent.md) or [would lose its index](siblings-lose-their-indexes.md).
- **Test:** `SqliteKeysTest.joinsChildrenOfAnUnpublishedParentThatDifferInSpelling` failed before. `unpublishedParentGivesOnlyALocalOrListedSpelling` covers the limit.
- **Script:** `retest-catalog/open_keys.py siblings` exited with 1 before, and with 0 after.
- **Cost:** These columns cost what they do with a published parent: a lookup for each row, and an index that serves only equality. Not timed.
