# A slow statement failed behind a load balancer

- **Found by:** a model reading the fixes of the connectors.
- **How it showed:** A statement that was silent for 12 s failed after 10 s on each engine, if new connections went to another server.
- **Cause:** The check for a lost connection took the other server's reply to mean that the statement had ended.
- **Fix:** A negative reply counts only from a server with the same host and port. Another server counts as unreachable, so the statement is given up only if no check reaches its own for about 40 s. A longer wait would let a failover block the member.
- **Test:** `ServerConnectionTest.slowStatementSurvivesACheckThatReachesAnotherServer` failed before.
- **Script:** None. The test runs real servers, but no peer process.
- **Cost:** After a failover, a silently lost connection takes about 40 s to notice instead of 10 s.
