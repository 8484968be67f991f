# A failed `cluster up` still broke `cluster start`

- **Found by:** a model testing the fixes of answers and tools.
- **How it showed:** After `cluster up` with a wrong `NETWORK` or a misspelled JVM option, `cluster start` failed.
- **Cause:** Only `--host` was checked before cluster.json was written.
- **Fix:** `NETWORK` is checked first too. JVM options are saved once the peers listen.
- **Test:** `ClusterSetupTest.upWithAnotherNetworkOrAnInvalidJvmOptionKeepsTheClusterFile`.
- **Script:** `refused_cluster_up_changes_network.py` exits with 0, with and without `--control`.
- **Cost:** None.
