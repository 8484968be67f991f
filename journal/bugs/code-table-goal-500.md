# A goal over the code table of an uncovered peer got 500

- **Found by:** a model testing mappings, and one checking recorded requests.
- **How it showed:** `IndexOutOfBoundsException` in traces, and in queries through a link.
- **Cause:** The code rows named a source that the coverage lacks.
- **Fix:** Such rows have no source.
- **Test:** `CodeRuleTest.rowsOfALinkRemainWhileAMemberReachesIt`, with network scope.
- **Script:** `mappings/code_table_goal_internal_error.py`, `history/link_with_code_table_fails_queries.py` exit with 0, with and without `--control`.
- **Cost:** None.
