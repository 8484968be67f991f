# A coordinator's deadline ended after the asking peer's

- **Found by:** a model testing deadlines.
- **How it showed:** With a slow member and a coordinator that paused for 350 ms, a query got 503 instead of a partial answer.
- **Cause:** A request's timeout counted from its read, and omitted the handshake and the wait in the socket.
- **Fix:** The sender subtracts the handshake, and the receiver the wait that `TCP_INFO` reports. Subqueries need neither, since their caller ends the round.
- **Test:** `NettyTransportTest.waitInTheSocketOrForTheHandshakeCountsTowardsTheTimeout`.
- **Script:** `deadlines/known_k15_coordinator_deadline_starts_at_read.py` exits with 0, with and without `--control`.
- **Cost:** One system call for each request.

A later frame on the same connection [still hid the wait](later-data-hides-socket-wait.md).
