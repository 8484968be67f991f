# `ORDER BY 2` over a `*` selected rows by another column

- **Found by:** a model reading the fixes for views, as a lead.
- **How it showed:** `SELECT * FROM r ORDER BY 2 LIMIT 1` published another row after the second column had been dropped. `GROUP BY 2` moved in the same way.
- **Cause:** A column number reads a wildcard by position, but leaves the view valid at any width.
- **Fix:** The view is withheld if a query with a wildcard groups or limits its rows by a column number, and a source has changed up to that column.
- **Limits:** The changed source need not be the one under the wildcard. Numbers in parentheses, as in `ROLLUP (2)`, are not recognized.
- **Test:** `AcceptanceTest.columnNumberIsWithheldOnlyIfItSelectsRowsByAnotherColumn` and `ServerViewBindingsTest.columnNumberOverAShiftedWildcardIsWithheld` failed before.
- **Script:** `views_check.py`.
- **Cost:** Not timed.
- **Open:** A model testing this fix found that a table outside the wildcard also withholds the view if it gains a column up to that number. `peer accept-layout` publishes it again. `AcceptanceTest.columnNumberIgnoresATableOutsideTheWildcard` is expected to fail.
