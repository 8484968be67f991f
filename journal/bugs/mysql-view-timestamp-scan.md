# A row of the repeated hour scans the table of a MySQL view

- **Found by:** a model testing the catalog fixes. 0.2.0 does not have it.
- **How it showed:** In a view over 1,000,000 rows, the lookup of a row whose `TIMESTAMP` is in the hour that repeats when summer time ends took about 2 s. Other rows, and these in 0.2.0, took about 60 ms. All answers were `complete`, but the time grows with the table.
- **Cause:** [The peer scans the view's tables](mysql-view-timestamp-missing.md) to learn which of the two times they store.
- **Fix:** **Still open**, and not tried. Without the scan, the value would be NULL in a `complete` answer, which is worse. A snapshot member scans only when it publishes, and a published table needs no scan.
- **Test:** `ServerViewTest.mySqlViewLooksUpARepeatedLocalTimeWithoutAScan` is expected to fail.
- **Script:** `retest-catalog/large_tables.py` with `times` or `times_computed`; `times_ordinary` is the control.
- **Cost:** None.
