# `cluster up` overwrote saved logs and a user's ca.pem

- **Found by:** a model testing the operator's tools.
- **How it showed:** Without cluster.json, `cluster up` exited with 0 and replaced all voters' logs by version 1. It also replaced any `ca.pem` in the directory.
- **Cause:** Only cluster.json marked a directory as used. `peer create` likewise tested only for `registry/members`.
- **Fix:** `ClusterInitializer` refuses a directory with a peer's settings or registry files, or with a certificate file that it would write. Creating `ca.pem` exclusively decides between concurrent commands. `peer create` tests for any registry file.
- **Test:** `ClusterSetupTest.initKeepsTheLogsOfADirectoryWithoutClusterFile` and `initKeepsAnExistingCaFile`.
- **Script:** `operations/cluster_up_overwrites_registry.py`, `operations/cluster_up_overwrites_ca_file.py`, `create_overwrites_registry_log.py` exit with 0, with and without `--control`.
- **Cost:** A directory whose first `cluster up` was killed while it wrote must be deleted by hand.
