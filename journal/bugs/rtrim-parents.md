# An SQLite column with two `RTRIM` parents lost joined rows

- **Found by:** a model testing the clients and connectors. 0.2.0 has the bug too.
- **How it showed:** The join with one parent missed a value that differs in trailing spaces. So did a hierarchy on a `UNIQUE` key, and a single composite foreign key.
- **Cause:** [The earlier fix](rtrim-hierarchy.md) accepted an `RTRIM` index only for a composite primary key, and only in a spelling group.
- **Fix:** `SchemaReader.isSearchable` counts a unique column, and an index under the column's own collation.
- **Test:** `SqliteKeysTest.joinsTwoParentsUnderRtrim`, `joinsACompositeKeyUnderRtrim` and `hierarchyOnAUniqueKeyUnderRtrimReadsInOneSpelling`.
- **Script:** `sqlite_rtrim_column_with_two_parents_loses_rows.py`, `sqlite_rtrim_composite_key_loses_rows.py`.
- **Cost:** Not timed.
