# An SQLite `DATE` key that stores midnight lost its key

- **Found by:** a model testing the catalog fixes.
- **How it showed:** With `1870-07-13 00:00:00` in every row, the upgrade changed all record ids, without any setting.
- **Cause:** [Any time](sqlite-date-key-with-times.md) counted as a risk of two keys on one day.
- **Fix:** The key stays while all its values have the same text after the date.
- **Test:** The `datetime` case of `SqliteKeysTest.largeTableLosesItsKeyWithAnInsertedSpelling`.
- **Script:** `retest-catalog/open_keys.py midnight` exited with 1 before, and with 0 after.
- **Cost:** None measured.
