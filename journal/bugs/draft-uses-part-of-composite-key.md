# A draft linked rows by one part of a composite key

- **Found by:** a model testing the operator's tools.
- **How it showed:** Two fonds each had a folder 1. The unedited draft was saved without a warning, and a `complete` answer put each item into both folders.
- **Cause:** The draft copied a shared part of a composite key into a natural key. It also followed one column of a composite foreign key if the referenced table had no primary key.
- **Fix:** Both get `NULL` with a comment. A composite key is a primary key of several columns, or several columns that one table references. A copy between two composite keys stays.
- **Left:** The save still accepts such a mapping if someone writes it, since it states a join on that column.
- **Test:** `MappingDrafterTest.copiesNoPartOfACompositeKeyIntoANaturalKey` and `followsNoPartOfACompositeKeyOfATableWithoutAPrimaryKey`.
- **Script:** `draft_crosses_rows_of_composite_key.py` exited with 1, and now passes.
- **Cost:** The author has to fill in those columns. Not timed.
