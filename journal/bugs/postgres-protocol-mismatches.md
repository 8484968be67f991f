# Four differences from PostgreSQL's protocol

- **Symptoms:** A long pipeline ended with SQLSTATE 53000. A second Bind replaced a named portal, a Query kept the unnamed statement,
  and a stray CopyDone ended the session.
- **Cause of the first:** Netty's decoder reads on despite `autoRead` if it has output nothing, and `MessageReader` only queues.
- **Tests:** `fullQueueStopsTheReadsUntilItIsEmpty` and `extendedProtocolKeepsNamedObjectsAndDropsUnnamedOnes` in `PostgresServerTest`.
