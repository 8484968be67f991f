# A replaced PostgreSQL function failed reads that call none

- **Found by:** a model testing the fixes of the connectors.
- **How it showed:** While a job ran `CREATE OR REPLACE FUNCTION`, a publish of one plain table failed with "writers interrupted the export 6 times". 0.2.0 published.
- **Cause:** The check for replaced functions counted those of the whole database for every read.
- **Fix:** They count only if a view or policy that was read depends on a user's function or operator, or a view of `peer.yaml` has the name of one.
- **Test:** `ServerSnapshotTest.replacedFunctionInvalidatesOnlyReadsThatMayCallOne`. `catalogChangeThatLocksNoTableInvalidatesTheSnapshot` expected that refusal, so its view now calls the function that it replaces.
- **Script:** `unrelated_function_blocks_publish.py` exits with 0.
- **Cost:** None.
