# A `peer_scoped` key lost its scope if one side of its foreign key was unpublished

- **Found by:** a model testing queries.
- **How it showed:** A join paired one archive's letter with another's sender, if a view replaced the only child table, or if the parent was unpublished and had one published child.
- **Cause:** A scope needs a natural key, and the layout had no foreign key left that made one.
- **Fix:** The remaining column references itself, as [a converted key](bug-scoped-converted-key-stops-peer.md) does. A column whose parent is unpublished references the scoped key that its foreign keys lead to. **Still open:** a column of the layout has one reference, so the second of two published parents gives it no scope; an entry of `references` selects that one.
- **Test:** `SqliteKeysTest.scopeHoldsIfOnlyOneSideOfAForeignKeyIsPublished` and `scopePassesUnpublishedParents` failed before. `scopeHoldsThroughTheSecondOfTwoPublishedParents` is expected to fail.
- **Script:** `queries/scoped_key_with_child_view_crosses_archives.py` and `unpublished_scoped_key_crosses_self_join.py` exited with 1 before the fix, and with 0 after it.
- **Cost:** Such a member gets a new layout.
