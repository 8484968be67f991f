# `IN` missed rows of an SQLite view with `FULL JOIN ... USING`

- **Found by:** a model testing the connectors.
- **How it showed:** With `box` as `TEXT` in one table and `INTEGER` in the other, `box IN ('8', '9', '10')` was `complete` without a row that a scan found.
- **Cause:** The merged column reports the first table's affinity, so the peer probed with text keys only.
- **Fix:** `SqliteSchemaReader.mayMixAffinities` also covers plans with a right or full join. The peer filters their unindexed columns itself.
- **Test:** `SqliteViewTest.probesFindTheValuesOfAFullJoinColumnWithSeveralAffinities` failed before.
- **Script:** `sqlite_full_join_view_misses_rows.py`.
- **Cost:** Such a lookup was a scan in SQLite, and now passes every row to the peer. Not timed.
