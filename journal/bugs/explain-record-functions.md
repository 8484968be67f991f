# `explain` got 500 for a filter or page on a record function

- **Found by:** a model testing the clients.
- **How it showed:** `ArrayIndexOutOfBoundsException` in `IndexAdvisor`.
- **Cause:** It looked up the record column among the published ones.
- **Fix:** It skips that column.
- **Test:** `ClusterLifecycleTest.responsesMatchOpenApiDescription`.
- **Script:** `explain_fails_on_record_functions.py` exits with 0, with and without `--control`.
- **Cost:** None.
