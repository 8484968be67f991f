# An SQLite timestamp key that was published as a date merged records

- **Found by:** a model testing the fixes of the connectors.
- **How it showed:** `COUNT(*)` was 1 for two `DATETIME` keys of one day under `types: date`.
- **Cause:** The fix for such keys covered only the timestamp types of servers.
- **Fix:** It covers each key that is text unless `types` says `date` or `period`.
- **Test:** `SqliteKeysTest.keyThatLosesItsTimeIsNoKey`.
- **Script:** `sqlite_converted_key_merges_records.py` exits with 0.
- **Cost:** Such a table gets a new layout, unless `primary_keys` lists the key.
