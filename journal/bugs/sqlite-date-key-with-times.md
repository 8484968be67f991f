# An SQLite `DATE` key that held times merged the records of one day

- **Found by:** a model testing queries.
- **How it showed:** `COUNT(*)` was 1 for two rows of one day, without any setting.
- **Cause:** Every date column drops a time, but only a text key with `types` lost its key.
- **Fix:** A `DATE` key whose values differ in their time is no key. So is an untyped key that holds text. A first fix checked only the last 10,000 rows after a commit, since it ran before every snapshot and could not be interrupted. Now `Catalog.verifyKeys` checks all rows, once for each state, in an export or in the first subquery that [reads another time](key-check-after-each-commit.md), and within its time budget.
- **Test:** `SqliteKeysTest.dateKeyThatHoldsATimeIsNoKey`, `dateKeyThatGetsATimeLaterIsNoKey` and `earlyRowOfALargeTableThatGetsATimeEndsItsDateKey` failed before. `subqueryMeetsNoDateKeyThatAnEarlyRowHasEnded` covers the subquery.
- **Script:** `queries/sqlite_date_key_merges_records.py` exited with 1 before the fix, and with 0 after it. So did `retest-catalog/open_keys.py late_time` and `key_checks.py`.
- **Cost:** Each start scans such a key. The query that finds the first time of day is `partial`, with `layout_changed`.
