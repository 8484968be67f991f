# Later data on a connection hid the wait of an unread request

- **Found by:** a model testing deadlines.
- **How it showed:** At a paused peer, a query with a timeout of 2 s and a pipelined request behind it took 2.84 s. At a coordinator that paused for 420 ms, a second query turned the first one's partial answer into 503.
- **Cause:** `TCP_INFO` reports only when the latest data of a connection arrived.
- **Fix:** `EventLoopStalls` records when a timer of 100 ms ran late. An HTTP request or a PostgreSQL statement with more data behind it counts from the start of that stall. A request between peers loses that uncertain time too, but at most half of what it has left, since its sender has a timer.
- **Test:** `HttpServerTest.pipelinedRequestDoesNotRestartTheTimeoutOfAnUnreadOne`, `NettyTransportTest.waitInTheSocketCountsAlthoughALaterFrameHasArrived` and `PostgresServerTest.pipelinedStatementDoesNotRestartTheTimeoutOfAnUnreadOne`. Two more tests bound what a late request is charged.
- **Real processes:** The first query got 503 after 1.74 s. The second case gave `partial` four times of four, and never before. PostgreSQL pipelining was not run.
- **Cost:** Idle peers used 3.5 to 7.4 ms of CPU a second, and 1.4 to 4.9 ms before, in one run on a saturated machine. Pipelined requests that arrive late in a stall lose time that they did not wait, and can be refused.

Send times in the frames would be exact between peers, but need a new frame and an estimate of the clocks' offset, and do nothing for HTTP.
