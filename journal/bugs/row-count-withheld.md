# On PostgreSQL, a new column withheld a view's `count(t.*)`

- **Found by:** a model testing the fix for [whole-row values](row-value-reads-new-column.md), which caused it.
- **How it showed:** In a `peer.yaml` view, `count(l.*)` over a `LEFT JOIN` was withheld after `l`'s table had gained any column.
- **Cause:** The count has a row value in its plan, so the plans with and without the new column differ.
- **Fix:** Row values are compared in the view with `count(*)` for each `count(t.*)`. `count(DISTINCT t.*)` reads the columns, and is still withheld.
- **Similar cases:** [`count(t)` and two more](unread-row-withholds-view.md).
- **Test:** `ServerViewBindingsTest.addedColumnWithholdsNoCountOfRows` failed before.
- **Script:** `ordinary_views.py`.
- **Cost:** One more `EXPLAIN` for such a view when its sources have changed. Not timed.
