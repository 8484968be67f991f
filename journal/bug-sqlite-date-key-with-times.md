# An SQLite `DATE` key that held times merged the records of one day

- **Found by:** a model testing queries.
- **How it showed:** `COUNT(*)` was 1 for two rows of one day, without any setting.
- **Cause:** Every date column drops a time, but only a text key with `types` lost its key.
- **Fix:** A `DATE` key whose values differ in their time is no key. Each new state of the file is checked as code rows are, and so is an untyped key for text. **Still open:** that check reads only the last 10,000 rows, since no index finds a time and a full scan after each commit would make a large member `partial`. A time in an earlier row merges records until the next restart or schema change.
- **Test:** `SqliteKeysTest.dateKeyThatHoldsATimeIsNoKey` and `dateKeyThatGetsATimeLaterIsNoKey` failed before. `earlyRowOfALargeTableThatGetsATimeEndsItsDateKey` is expected to fail.
- **Script:** `queries/sqlite_date_key_merges_records.py` exited with 1 before the fix, and with 0 after it. So did `retest-catalog/open_keys.py late_time`.
- **Cost:** Each read of the schema scans such a key, and the first subquery after a commit reads up to 10,000 rows of it. Not timed.
