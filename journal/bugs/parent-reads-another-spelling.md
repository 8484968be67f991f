# A referenced column published the value of another row

- **Found by:** a model testing the catalog fixes.
- **How it showed:** In MariaDB, `person` had `Bar` and `Bär`, and `references` named `person.name`. A search for `Bär` was `complete` and empty, and one for `Bar` gave both. On the other engines, a scan of 40,000 such rows was always `partial`; 0.2.0 took 0.3 s.
- **Cause:** An [earlier fix](parent-with-several-spellings.md) read all values that the collation equates in one spelling, and sorted them for each row.
- **Fix:** That fix is undone.
- **Test:** `parentThatIsNotUniqueKeepsEachSpelling` in `SqliteKeysTest` and `ServerSchemaTest`.
- **Script:** `retest-catalog/parent_loses_its_spelling.py` and `scan_cost.py ENGINE repeated` exited with 1 before, and with 0 after.
- **Cost:** The earlier bug is open again.
