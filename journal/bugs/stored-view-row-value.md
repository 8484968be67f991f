# A stored view's whole-row value included a new column

- **Found by:** the model that fixed [row values in `peer.yaml`](row-value-reads-new-column.md).
- **How it showed:** On PostgreSQL, `CREATE VIEW v AS SELECT to_jsonb(l) AS data FROM loan l` gave other members a column that `loan` had gained. So did views that read `v`.
- **Cause:** The server fixes the names and wildcards of a stored view, but not the columns of a row value. Its sources were not recorded.
- **Fix:** `RowValueSources` finds the whole-row references in `pg_rewrite`, through nested views and without any privilege on the tables. The accepted layout records those tables' columns, and each subquery compares them. After an addition, the columns whose plan has a row value are withheld. `count(t)` is exempt, also over a window, which a model testing this fix found withheld.
- **Limits:** The record begins at the first start of this release. A materialized view is withheld whole. A view with row values of several tables loses all of them. A function's body is not examined. The query tree is read as text, which was tested on PostgreSQL 15 and 18.
- **Test:** `ServerViewBindingsTest.wholeRowValueOfAStoredViewHasNoNewColumn` was expected to fail. `rowValueOfAStoredViewIsWithheldUntilItIsAccepted` and `taskRightAfterTheChangeReadsNoWiderRowOfAStoredView` failed before.
- **Script:** `views_check.py`.
- **Cost:** One more catalog query for each stored view that a subquery reads after a commit. Not timed in isolation.
