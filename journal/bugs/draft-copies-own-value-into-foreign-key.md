# A draft copied an item's own number into its foreign key

- **Found by:** a model testing [an earlier fix](draft-fills-foreign-key-by-name.md).
- **How it showed:** The source's `item` had its own `num`, and referenced `folder` by `folder_num` or a surrogate key. The target's `item.num` referenced `folder.num`.
  The unedited draft was saved without a warning, and a `complete` answer put all 238 items into other folders.
- **Cause:** The draft accepted any column with the right name if `folder.num` was unique or the primary key.
- **Fix:** A column that has the name of the parent's key but no foreign key gets `NULL` with a comment, if the source links the two tables by other columns.
- **Test:** `MappingDrafterTest.fillsNoForeignKeyFromAColumnThatOnlySharesTheNameOfThePrimaryKey`.
- **Script:** `draft_copies_own_number.py` saves the drafts between six layouts on processes. Of 30, four crossed rows before and none does now.
- **Cost:** The author has to fill in that column, even where it is a redundant copy of the parent's key. Not timed.
