# A MariaDB lookup missed a child that is shorter than its parent's spelling

- **Found by:** a model testing queries.
- **How it showed:** `Straße` in a `VARCHAR(6)` read as its parent `Strasse`, but `= 'Strasse'` found no row.
- **Cause:** An index misses a key that is longer than its column.
- **Fix:** A child that is narrower than its parent is scanned, unless the collation compares one character with one.
- **Test:** `ServerSchemaTest.joinsAParentWhoseSpellingIsLongerThanTheChildColumn` failed before.
- **Script:** `queries/mariadb_short_foreign_key_misses_index.py` exited with 1 before the fix, and with 0 after it.
- **Cost:** Such a column used no index until [a later fix](narrow-foreign-key-loses-index.md).
