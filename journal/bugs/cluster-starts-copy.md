# `cluster start` ran a copy as the member

- **Found by.** A model fixing the registry; reproduced by a model testing that fix.
- **Symptom.** A peer was down, and a copy of the cluster's directories started it. The original cluster returned the copy's rows as `complete`.
- **Cause.** Only the `peer` commands checked `location`.
- **Fix.** `cluster up` and `cluster start` check it. A copy of a loopback cluster still starts if the original holds none of its ports, since it is then a network of its own.
- **Test.** `ClusterLifecycleTest.copyOfARunningClusterDoesNotStartItsStoppedPeer`.
- **Script.** `cluster_copy_answers_for_member.py` exits with 0, also with `--control`.
- **Cost.** Moving a cluster with other than loopback addresses needs the deletion of each peer's `location`.
