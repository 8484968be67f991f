# A `peer_scoped` key lost its scope if one side of its foreign key was unpublished

- **Found by:** a model testing queries.
- **How it showed:** A join paired one archive's letter with another's sender, if a view replaced the only child table, or if the parent was unpublished and had one published child.
- **Cause:** A scope needs a natural key, and the layout had no foreign key left that made one.
- **Fix:** The remaining column references itself, as [a converted key](scoped-converted-key-stops-peer.md) does. A column whose parent is unpublished references the scoped key that its foreign keys lead to. So does one whose first published parent has no scope, unless that is a code table or names its record.
- **Test:** `SqliteKeysTest.scopeHoldsIfOnlyOneSideOfAForeignKeyIsPublished`, `scopePassesUnpublishedParents` and `scopeHoldsThroughTheSecondOfTwoPublishedParents` failed before.
- **Script:** `queries/scoped_key_with_child_view_crosses_archives.py` and `unpublished_scoped_key_crosses_self_join.py` exited with 1 before the fix, and with 0 after it. So did `retest-catalog/open_keys.py second_parent`.
- **Cost:** Such a member gets a new layout. A column with a scoped and an unscoped parent joins the unscoped one only within a path.
