# `cluster up` started nobody once a former member's directory was deleted

- **Found by:** a model testing the operator's tools.
- **How it showed:** "peer 'jena' has exited", and the healthy peers were stopped.
- **Cause:** Each entry of cluster.json was started.
- **Fix:** A peer without a peer.yaml is skipped with a message.
- **Test:** `ClusterLifecycleTest.newPeerJoinsChangesItsLayoutLeavesAndJoinsAgain`.
- **Script:** `cluster_up_fails_after_member_left.py` exits with 0, with and without `--control`.
- **Cost:** None.
