# A MySQL view lost the timestamps of a repeated hour

- **Found by:** the model that wrote [the earlier fix](bug-mysql-view-timestamp-shifted.md), as its known gap.
- **How it showed:** A view's `TIMESTAMP` in the hour that repeats when summer time ends was NULL. 0.2.0 read it.
- **Cause:** MySQL passes it through a view as a local time, which stands for two times.
- **Fix:** The result metadata names the table that the column comes from, and the peer keeps the time that this table stores. **Still open:** the value is NULL if the table has both times, is unreadable, or is unknown because the view computes or unites the column. Without `NO_ZERO_DATE` in `sql_mode`, a derived table copies a stored value exactly, but not a computed one. That was not used, since the mode also decides what a view's filter makes of a zero date.
- **Test:** `ServerViewTest.mySqlViewKeepsTheTimestampOfARepeatedLocalTime` was expected to fail before; `mySqlViewKeepsAComputedTimestampOfARepeatedLocalTime` now is. `computedTimestampOfARepeatedLocalTimeIsNeverShifted` checks the NULL.
- **Script:** `connectors/catalog_keys_and_views.py timestamp` exited with 1 before the fix, and with 0 after it.
- **Cost:** A statement that meets such a value scans the table up to twice for each of its `TIMESTAMP` columns. Not timed.
