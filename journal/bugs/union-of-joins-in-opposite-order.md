# A `UNION` of joins in opposite orders published a new column

- **Found by:** a model fixing [wildcards at unequal offsets](union-wildcard-offsets.md).
- **How it showed:** On SQLite, MariaDB and MySQL, `SELECT * FROM a, b UNION SELECT * FROM b, a` gave a new last column of `a` under an accepted name of `b`.
- **Cause:** Both branches keep equal widths, so the view stays valid. Only PostgreSQL had a probe for that.
- **Fix:** A view with a wildcard and a set operator that was valid before the change is compiled with a marker type for the changed columns. It is withheld if the type reaches another column. In SQLite, integer and text affinity unite as `BLOB`. In MariaDB and MySQL, a long binary value decides the type of a `UNION`.
- **Open:** An outer query that casts the shifted column, or only filters by it, hides the type. `AcceptanceTest.expressionOverAUnionOfJoinsInOppositeOrderReadsNoNewColumn` is expected to fail. Probing each subquery was not tried.
- **Test:** `AcceptanceTest.unionOfJoinsInOppositeOrderReadsNoNewColumn`, and `unionOfJoinsIsWithheldOnlyIfANewColumnShiftsOneBranch` there and in `ServerViewBindingsTest`, failed before.
- **Script:** `union_order.py`.
- **Cost:** Three more statements on a server, or up to six empty in-memory databases, for such a view whose sources have changed. Not timed.
