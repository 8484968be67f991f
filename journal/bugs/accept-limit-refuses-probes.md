# A backlog of connections refused `/ready`

- **Found by:** a model attacking earlier fixes.
- **How it showed:** Behind 799 waiting connections, `/ready` got 429, for which a supervisor may remove or restart a peer.
- **Cause:** `HandshakeLimit` refused a connection without looking at its request.
- **Fix:** It passes on up to 16 requests a second for `/ready` or `/health`. It read those bytes already, to close the socket without a reset.
- **Test:** `HttpServerTest.backlogOfConnectionsRefusesNoReadinessProbe`.
- **Real processes:** `/ready` got 200, while 783 other connections were refused.
- **Cost:** Not timed.

Over HTTPS the path is unknown before the handshake, whose cost is what the limit saves. Such a probe is still closed like any new connection, unless it keeps its connection open.
`HttpServerTest.backlogOfTlsConnectionsClosesNoReadinessProbe` is expected to fail, and passes without its load. A quota by source address was not tried: it would not help a probe from the host of the clients or their proxy.
