# A foreign key missed parents that differ in spelling

- **Found by:** a model testing queries.
- **How it showed:** Under a case-insensitive collation, `STA` referenced the rows `StA` and `sta`, and joined neither.
- **Cause:** The child reads as its parent's spelling, and there were two.
- **Fix:** **Still open.** Joins compare published values, so the child can equal both parents only if they equal each other. Reading them in one spelling was tried, and [undone](bug-parent-reads-another-spelling.md), since it changed stored values. A child that has the spelling of one parent joins that one.
- **Test:** `SqliteKeysTest.joinsAParentValueThatHasSeveralSpellings` is expected to fail.
- **Script:** `connectors/catalog_keys_and_views.py spellings`.
- **Cost:** None.
