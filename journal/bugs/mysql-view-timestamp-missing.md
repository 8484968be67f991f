# A MySQL view lost the timestamps of a repeated hour

- **Found by:** the model that wrote [the earlier fix](mysql-view-timestamp-shifted.md), as its known gap.
- **How it showed:** A view's `TIMESTAMP` in the hour that repeats when summer time ends was NULL. 0.2.0 read it.
- **Cause:** MySQL passes it through a view as a local time, which stands for two times.
- **Fix:** The result metadata names the table that the column comes from, and the peer keeps the time that this table stores. A computed or united column has no such table. But an expression keeps the type `TIMESTAMP` only if it selects a stored value, so for a view of `peer.yaml` the peer looks in every table that its SQL names.
- **Still open:** The value is NULL if those tables have both times or are unreadable, or if a stored view computes it: the `SELECT` privilege does not show its tables. On MySQL 9.6, `coalesce` and `max` gave one value for both times, also through a materialized derived table, and `SET_VAR(time_zone)` had no effect. Only a session in UTC told them apart, and that ends embargoes early. Without `NO_ZERO_DATE` in `sql_mode`, a derived table copies a stored value exactly, but not a computed one. That was not used, since the mode also decides what a view's filter makes of a zero date.
- **Test:** `ServerViewTest.mySqlViewKeepsTheTimestampOfARepeatedLocalTime` and `mySqlViewKeepsAComputedTimestampOfARepeatedLocalTime` were expected to fail before; `mySqlStoredViewKeepsAComputedTimestampOfARepeatedLocalTime` was afterwards, and has been removed since. `computedTimestampOfARepeatedLocalTimeIsNeverShifted` checks the NULL of a stored view.
- **Script:** `connectors/catalog_keys_and_views.py timestamp` exited with 1 before the fix, and with 0 after it. So did `computed_timestamp.py`.
- **Cost:** A statement that meets such a value scans those tables up to twice for each of their `TIMESTAMP` columns. Not timed.
