# A `UNION` of wildcards at unequal offsets published a new column

- **Found by:** a model reading the fixes for views, as a lead.
- **How it showed:** In `SELECT *, 'g' AS kind FROM g UNION ALL SELECT 'l', * FROM l`, both tables gained a column, and `kind` gave that of `l`. On PostgreSQL, `WITH c (t, d) AS (SELECT * FROM gift, loan)` gave a new last column of `gift` as `d`.
- **Cause:** Tables that changed alike counted as aligned, and a change in the width of one table was assumed to make the view invalid.
- **Fix:** `WildcardSyntax` compares the numbers of items around each wildcard. On PostgreSQL, a view that is valid with both widths is also compiled with a column of a rare type where the new ones begin.
- **Later:** [Joins in opposite orders](union-of-joins-in-opposite-order.md).
- **Test:** `AcceptanceTest.unionOfWildcardsIsWithheldOnlyAtUnequalOffsets`, `ServerViewBindingsTest.unionOfWildcardsAtUnequalOffsetsIsWithheld` and `newLastColumnOfOneJoinedTableTakesNoAcceptedName` failed before.
- **Script:** `views_check.py`.
- **Cost:** Up to three more statements for a PostgreSQL view with a `*` whose sources have changed. Not timed.
