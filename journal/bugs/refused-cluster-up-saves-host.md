# A refused `cluster up` broke `cluster start`

- **Found by:** a model testing the operator's tools.
- **How it showed:** After a wrong `--host`, each peer "belongs to" another host.
- **Cause:** The host was saved before it was checked.
- **Fix:** It is checked first.
- **Test:** `ClusterSetupTest.refusedUpKeepsTheClusterFile`.
- **Script:** `refused_cluster_up_changes_settings.py` exits with 0, with and without `--control`.
- **Cost:** None.
