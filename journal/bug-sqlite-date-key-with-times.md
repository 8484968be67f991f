# An SQLite `DATE` key that held times merged the records of one day

- **Found by:** a model testing queries.
- **How it showed:** `COUNT(*)` was 1 for two rows of one day, without any setting.
- **Cause:** Every date column drops a time, but only a text key with `types` lost its key.
- **Fix:** A `DATE` key that holds a time when the peer reads the schema is no key. One that gets its first time later merges records until the next restart or schema change.
- **Test:** `SqliteKeysTest.dateKeyThatHoldsATimeIsNoKey` failed before. `dateKeyThatGetsATimeLaterIsNoKey` is expected to fail.
- **Script:** `queries/sqlite_date_key_merges_records.py` exited with 1 before the fix, and with 0 after it.
- **Cost:** Each read of the schema scans such a key. Not timed.
