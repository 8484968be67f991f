# A merge of sparse rows outlived its query by minutes

- **Found by:** a model checking recorded requests.
- **How it showed:** 80,000 rows with 24 optional columns kept a core and the permit for large queries.
- **Cause:** Subsumption compared all pairs of NULL patterns, without a deadline.
- **Fix:** It checks the deadline. Above 64 patterns, a row is compared only with those that share its rarest cell, so such a query gets an answer.
- **Test:** `QueryExecutorTest.rowsWithManyNullPatternsAreMerged`.
- **Script:** `history/sparse_rows_merge_outlives_deadline.py` exits with 0, with and without `--control`.
- **Cost:** None.
