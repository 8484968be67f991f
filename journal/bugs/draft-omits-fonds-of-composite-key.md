# A draft left the fonds of a composite foreign key NULL

- **Found by:** a model testing [an earlier fix](draft-copies-unrelated-column-into-foreign-key.md).
- **How it showed:** If the source's `unit.fonds` and `party.fonds` both referenced a `peer_scoped` fonds table, the draft asked the author to fill them in. It had copied them before.
- **Cause:** A layout keeps one reference for each column, here the fonds table, and that fix required the unit.
- **Fix:** A part of a composite key is also copied if it references the same column as the parent's part.
- **Test:** `MappingDrafterTest.fillsACompositeForeignKeyWhosePartReferencesTheTableAboveTheParent` failed before.
- **Script:** `probe_drafts.py`.
- **Cost:** Not timed.
