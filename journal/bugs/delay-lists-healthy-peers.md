# A coordinator's own delay lists healthy peers as `timeout`

- **Found by:** the history checker, after restarts of coordinators, at a stand-in voter, and in joins that waited for the voters.
- **How it showed:** `partial` answers listed running peers as `timeout`. No row was wrong.
- **Cause:** Compiling the graph, planning without a cache and waiting for the voters all use the query's timeout, and the peers get the rest. Only with less than 400 ms left, or a fifth of a short timeout, did such a query get 503 instead.
  [A paused relay](silent-relay-uses-up-time.md) was another cause.
- **Fix:** A query that has its plan with under three fifths of its timeout left gets 503 if most of its peers, and at least two, then time out.
- **Test:** `CoordinatorDelayTest.delayOfTheCoordinatorListsNoHealthyPeerAsTimeout`. It simulates the delay, and restarts no process.
- **Cost:** After such a delay, a query whose peers are mostly stalled or paused gets 503 instead of a `partial` answer.

## Open: up to half of the peers

At the deadline, a healthy peer that got too little time and a stalled one have both sent nothing. Waiting breaks the deadline, and a refusal lets a stalled peer cost the other peers' rows.
So `delayOfTheCoordinatorListsNoSingleHealthyPeerAsTimeout` is expected to fail: the coordinator sees the same in it as in `stalledPeerCostsOnlyItsOwnRowsAfterADelay`.
