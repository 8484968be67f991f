# A copy of a cluster joined a new peer to the original

- **Found by.** A model testing the follow-up fixes of the registry and the snapshots.
- **Symptom.** `cluster start staging` in a copy of a running cluster made `staging` a member of the original.
- **Cause.** Only a known peer was checked for being a copy, and the original accepts the copy's admin tokens.
- **Fix.** Before a join, the command checks all of this host's stopped peers.
- **Test.** `CopiedClusterTest.copyJoinsNoPeerToTheRunningOriginal`.
- **Script.** `cluster_copy_joins_original.py` exits with 0, also with `--control`.
- **Cost.** None.
