# A page that ended at row 250,000 lacked `limit_reached`

- **Found by:** a model testing answers, and one checking recorded requests.
- **How it showed:** A paging client stopped, although rows followed.
- **Cause:** The row that shows that more follow was not requested at the row limit.
- **Fix:** That row is requested, and does not count against paging.
- **Test:** `QueryExecutorTest.pageThatEndsAtTheRowLimitReportsFurtherRows`.
- **Script:** `answers/limit_reached_missing_at_row_limit.py`, `history/limit_reached_missing_at_row_limit.py` exit with 0, with and without `--control`.
- **Cost:** None.
