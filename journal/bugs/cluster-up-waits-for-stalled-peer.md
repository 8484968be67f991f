# `cluster up` waited 10 minutes for a paused peer or a replaced token

- **Found by:** a model testing the operator's tools.
- **How it showed:** The command printed nothing for 600 s, and then stopped the healthy peers.
- **Cause:** It polled with the token in cluster.json, and gave a running peer the time that a cold start of a whole cluster gets.
- **Fix:** Each launch reads the URL and the tokens from the state directory, and copies replaced tokens to `credentials/`, so that the old one cannot return. A peer that was running gets 25 s.
- **Test:** `ClusterLifecycleTest.peerStartsWithAReplacedTokenAndKeepsItWithoutItsStateDirectory` and `upAndStartFailForAPausedPeerAndLeaveItRunning`.
- **Script:** `operations/cluster_up_waits_for_stalled_peer.py` exits with 0, with and without `--control`.
- **Cost:** None.
