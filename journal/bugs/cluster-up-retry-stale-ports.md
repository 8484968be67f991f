# The `cluster up` after a refused one hung

- **Found by:** a model testing the operator's tools.
- **How it showed:** After a refusal for a typo in a mapping, the corrected command waited 10 minutes on the wrong port.
- **Cause:** Keys and settings were written before the mappings were checked, and the retry kept them.
- **Fix:** Keys are generated in memory, and nothing is written until all checks have passed.
- **Test:** `ClusterSetupTest.refusedInitWritesNoFile`.
- **Script:** `operations/cluster_up_retry_keeps_stale_ports.py` exits with 0, with and without `--control`.
- **Cost:** None.
