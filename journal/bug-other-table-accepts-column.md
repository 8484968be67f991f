# Another table's column in a view accepts the new column of its name (open)

- **Found by.** A model testing the follow-up fixes of the registry and the snapshots.
- **Symptom.** Publish the view `SELECT * FROM letter`, add `letter.note`, and append `WHERE title NOT IN (SELECT d.title FROM donor d WHERE d.note = 'closed')`. After a restart the view publishes `letter.note`.
- **Cause.** `AcceptanceFilter` matches names in the view's text, and does not know their tables.
- **Fix.** None yet. It needs name resolution in each engine's SQL, or the removal of the documented acceptance by a filter.
- **Test.** `AcceptanceTest.columnOfAnotherTableNamesNoColumn`, expected to fail.
- **Script.** `keyword_or_other_table_accepts_column.py --other-table` exits with 1, and with 0 under `--control`.
