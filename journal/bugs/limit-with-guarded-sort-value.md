# LIMIT skipped a row whose sort value was NULLIF across a join

- **Found by:** a model testing answers.
- **How it showed:** The second row was L3 instead of L2.
- **Cause:** The pass for known sort values ignored the output's guards, so rows with NULL filled the page.
- **Fix:** `JoinState.startJoin` also requires the guards.
- **Test:** `RandomPageTest`, second form.
- **Script:** `answers/limit_skips_rows_with_null_sort_value.py` exits with 0, with and without `--control`.
- **Cost:** None.
