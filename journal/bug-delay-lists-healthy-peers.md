# Open: a coordinator's own delay lists healthy peers as `timeout`

- **Found by:** the history checker, after restarts of coordinators, at a stand-in voter, and in joins that waited for the voters.
- **How it showed:** `partial` answers listed running peers as `timeout`. No row was wrong.
- **Cause:** Compiling the graph, planning without a cache and waiting for the voters all use the query's timeout, and the peers get the rest. With less than 400 ms left, or a fifth of a short timeout, such a query gets 503 instead.
- **Why it stays:** At the deadline, a healthy peer that got too little time and a stalled one have both sent nothing. Waiting breaks the deadline. A refusal for any delay would let one stalled peer cost the whole answer,
  and was not tried. What is left is a faster start.
- **Test:** `CoordinatorDelayTest.delayOfTheCoordinatorListsNoHealthyPeerAsTimeout` is expected to fail. Its peers need half of the timeout, and its coordinator has used the other half. With the whole timeout, the answer is complete.
  It simulates the delay, and restarts no process.
