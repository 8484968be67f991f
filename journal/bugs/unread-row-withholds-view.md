# On PostgreSQL, a changed table withheld views that read none of its changes

- **Found by:** a model testing the fix for [whole-row values](row-value-reads-new-column.md).
- **How it showed:** A new column withheld `count(t)`, and another table's row value beside a materialized `SELECT *`. A dropped column withheld a `*` over a `UNION` that groups by a primary key alone.
- **Cause:** Those plans show columns that nothing reads. Without a plan, any wildcard of a view with a `UNION` counted as positional.
- **Fix:** Plans are compared with `count(*)` for `count(t)`, if `count(t.*)` has the same plan, and without materialized `WITH` queries. A wildcard is not positional if the view keeps its columns with an extra item before it.
- **Test:** `ServerViewBindingsTest.addedColumnWithholdsNoViewThatOutputsNoneOfItsRow` and `droppedColumnWithholdsNoUnionOfListedColumns` were expected to fail. `rewrittenRowCountOrWithQueryHidesNoNewColumn` and `shiftedWildcardOfAUnionWithoutAPlanIsWithheld` have the similar views that stay withheld.
- **Script:** None.
- **Cost:** A few more `EXPLAIN` statements when sources have changed. Not timed.
