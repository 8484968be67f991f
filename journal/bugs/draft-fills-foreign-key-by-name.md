# A draft filled a foreign key from columns that are not the source's link

- **Found by:** a model testing [an earlier fix](draft-uses-part-of-composite-key.md).
- **How it showed:** The source's folders had the key (fonds, box, num), and the target's (box, num). The unedited draft was saved without a warning, and a `complete` answer had 952 pairs of folder and item for 476.
  Where the source linked them by a surrogate key, the draft put each item into the folders that had the item's own number.
- **Cause:** The draft copied columns of matching names into any composite foreign key, and never compared a foreign key with that of the source.
- **Fix:** Such a column gets `NULL` with a comment if the source links the two tables by other columns, or if the copied columns are a part of its primary key. Copies of a unique or primary key stay, and so do those between tables without a declared link.
- **Test:** `MappingDrafterTest.fillsNoForeignKeyThatIsShorterThanThatOfTheSource` and `fillsAForeignKeyByNameOnlyIfTheSourceHasNoOtherLink`.
- **Script:** `explore_drafts.py` saves the drafts between seven layouts on processes. Of 42, seven crossed rows before and none does now. The four that linked all rows correctly still do.
- **Cost:** The author has to fill in those columns. Not timed.
