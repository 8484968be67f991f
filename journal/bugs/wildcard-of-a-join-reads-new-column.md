# A `*` over a join, or in a scalar subquery, published a new column

- **Found by:** a model testing the fix for [positional wildcards](positional-wildcard-reads-new-column.md).
- **How it showed:** In `SELECT * FROM c UNION ALL SELECT * FROM a, b`, both `a` and `c` gained a last column, and other members read that of `a` under an accepted name. So they did through `(SELECT * FROM o)` after its only column was replaced.
- **Cause:** `SourceChanges` ignored changes at the end of a table, which move the columns of the next table in a join. The probe of `ViewBindings` selected no column, so SQLite never checked the width of a scalar subquery.
- **Fix:** The view is also withheld if several tables that it reads by position change their width, unless all of those tables change alike. The probe selects all columns.
- **Test:** Three cases of `AcceptanceTest.newLastColumnOfAJoinOrScalarSubqueryTakesNoAcceptedName` failed before. Script: `view_positions.py`.
- **Cost:** A `UNION` of `*` over joins is withheld until `peer accept-layout` also if the added columns line up. Not timed.
