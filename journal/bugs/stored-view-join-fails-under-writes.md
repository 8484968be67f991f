# A join with a stored view failed while its rows were written

- **Found by:** a model testing snapshots.
- **How it showed:** At a live MariaDB or MySQL member with only InnoDB tables, such a join was `partial` under steady writes.
- **Cause:** With only `SELECT`, the peer cannot list a view's tables. It assumed one without transactions, and repeated the reads after the transaction.
- **Fix:** The statement that locks the tables asks the server's session tracker whether it opened any without transactions, also through stored functions. The locks keep that true. Without a reply the reads are repeated as before. **Still open:** MyISAM has no snapshot, and holding its writers back over several statements needs `LOCK TABLES`, which `SELECT` does not grant.
- **Test:** `ServerSnapshotTest.joinWithAStoredViewSurvivesACommit` was expected to fail before; `joinWithATableWithoutTransactionsSurvivesAWrite` now is. `engineBehindAStoredViewOrFunctionDecidesWhetherACommitInvalidates` covers four engines.
- **Script:** `connectors/catalog_keys_and_views.py stored_view` exited with 1 before the fix, and with 0 after it.
- **Cost:** One more round trip for a transaction that reads only one stored view. Not timed.
