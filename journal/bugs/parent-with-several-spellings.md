# A foreign key missed parents that differ in spelling

- **Found by:** a model testing queries.
- **How it showed:** Under a case-insensitive collation, `STA` referenced the rows `StA` and `sta`, and joined neither.
- **Cause:** The child reads as its parent's spelling, and there were two.
- **Fix:** The child table [is withheld](../foreign-key-spellings.md), with an example and the remedy. Joins compare published values, so the child can equal both parents only if they equal each other. Reading them in one spelling was tried, and [undone](parent-reads-another-spelling.md), since it changed stored values.
- **Why no spelling serves:** Text compares by code point, and that equality is transitive. If the child equals both parents, the parents equal each other. So one of three rules must go. Publishing a parent in another spelling gives wrong values. Publishing the child once for each spelling gives wrong counts, and rows with one primary key. Comparing under the member's collation makes answers depend on the engine, and is undefined between two members.
- **Test:** `SqliteKeysTest.joinsAParentValueThatHasSeveralSpellings` requires that.
- **Script:** `connectors/catalog_keys_and_views.py spellings`.
- **Cost:** One such value withholds the whole table.
