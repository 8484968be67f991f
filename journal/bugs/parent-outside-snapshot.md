# The parent that spells a foreign key was outside the snapshot

- **Found by:** a model testing the connectors.
- **How it showed:** Two reads of a child differed after a write to its MyISAM parent, and the snapshot counted as valid.
- **Cause:** Locks and validation knew only a table's own name.
- **Fix:** A published table lists the parents that it reads.
- **Test:** `ServerSnapshotTest.parentThatSpellsAKeyIsPartOfTheSnapshot`.
- **Script:** None; it was a lead, which the test reproduces.
- **Cost:** None.
