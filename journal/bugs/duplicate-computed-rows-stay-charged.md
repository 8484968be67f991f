# Duplicate rows counted toward the memory for computed texts

- **Found by:** a model testing the fixes of the clients.
- **How it showed:** In a unit test only: 100 alternatives with the same three long computed rows were refused.
- **Cause:** `JoinState` kept the charge of each row, also of one that it discarded.
- **Fix:** It releases the charge of a duplicate.
- **Test:** `QueryExecutorTest.duplicateComputedRowsOfAlternativesCountOnce`.
- **Script:** None shows it: `join_on_function_is_refused.py` reached its timeout first, as it did on the previous release.
- **Cost:** None.
