# A request id could equal that of a connection error

- **Found by:** a model testing the lifecycle of peers, by reading.
- **How it showed:** It was not seen in a run.
- **Cause:** After 2^32 requests on one connection, the id is 0. A late error for that request would close the connection.
- **Fix:** The ids skip 0.
- **Test:** `NettyTransportTest.requestIdSkipsThatOfAConnectionErrorWhenItWraps`.
- **Script:** None.
- **Cost:** None.
