# `cluster up` saves an invalid JVM option while all peers run

- **Found by:** a model testing the follow-up fixes.
- **How it showed:** On a running cluster, `cluster up --jvm-option all=-XX:+Bogus` succeeds. After a peer is killed, `cluster start` fails with `Unrecognized VM option`.
- **Cause:** `Cluster` saves the options once every peer listens, even if no new JVM has accepted them.
- **Fix:** Open; none was built. It needs a trial JVM for each role, with that role's default options.
- **Test:** `ClusterJvmOptionsTest.runningClusterSavesNoInvalidOption`, expected to fail.
- **Script:** `running_cluster_saves_invalid_option.py` exits with 1, and with 0 under `--control`.
- **Cost:** None.
