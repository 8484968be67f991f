# A draft filled a foreign key from a column that references something else

- **Found by:** a model testing the fix for [a row's own value](draft-copies-own-value-into-foreign-key.md).
- **How it showed:** The unedited draft was saved without a warning, and a `complete` answer put all 119 items into other folders. The source's column of the same name was the item's own shelfmark, or referenced a shelf or another key of the folder.
- **Cause:** That fix covered only a column that has the name of the parent's key and no foreign key.
- **Fix:** If the source has a foreign key to the parent, the draft copies only a column that references the copied key. Any other gets `NULL` with a comment.
- **Test:** `MappingDrafterTest.fillsNoForeignKeyFromAColumnThatDoesNotReferenceTheLinkedParent` failed before.
- **Script:** `draft_copies_unrelated_column.py`.
- **Cost:** The author has to fill in an undeclared second link to the same table. Not timed.
