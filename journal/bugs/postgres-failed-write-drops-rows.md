# The PostgreSQL port dropped rows when a write failed

- **Found by:** a model testing the clients.
- **How it showed:** 6 of 40 rows, then `CommandComplete`, while incomplete messages had used up the direct memory.
- **Cause:** The result of a write was ignored, and a message was charged only once it was complete.
- **Fix:** A failed write closes the connection, and nothing follows it. A message is charged when its length arrives, and a result's longest row for its copies. Each token has a share of that memory.
- **Test:** `PostgresServerTest.failedWriteEndsTheConnection`, `chargesAMessageBeforeItsBodyArrives` and `connectionsOfOneTokenLeaveMemoryForOthers`.
- **Script:** `clients/postgres_failed_write_drops_rows.py`: exit status 0, with and without `--control`.
- **Cost:** With a heap of 512 MB, a single row of more than about 16 MB gets `53000`.
