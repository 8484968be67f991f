# A replaced cast function went unnoticed in a PostgreSQL view

- **Found by:** a model reading the fixes of the connectors.
- **How it showed:** A snapshot stayed valid although the function behind `CAST(kind AS int)` in a view of `peer.yaml` was replaced between two reads.
- **Cause:** Functions counted only if the view's SQL had their name or operator.
- **Fix:** They also count for each such view if the database has a cast with a user-defined function.
- **Test:** `ServerSnapshotTest.replacedFunctionOfACastInvalidatesAViewOfPeerYaml` failed before.
- **Script:** None. The test runs real servers, but no peer process.
- **Cost:** In such a database, replacing any function restarts the running reads of those views.
