# `cluster up` saved an invalid JVM option while all peers ran

- **Found by:** a model testing the follow-up fixes.
- **How it showed:** On a running cluster, `cluster up --jvm-option all=-XX:+Bogus` succeeded. After a peer was killed, `cluster start` failed with `Unrecognized VM option`.
- **Cause:** `Cluster` saved the options once every peer listened, even if no new JVM had accepted them.
- **Fix:** For each role of a running peer whose options change, a JVM starts with that role's whole command line and `--dry-run` (`TrialJvm`). Other roles are not tried: `all=-Xmx128m` suits a small cluster, but no coordinator.
- **Test:** `ClusterJvmOptionsTest.runningClusterSavesNoInvalidOption`.
- **Script:** None; the test runs real processes.
- **Cost:** Up to five JVM starts when the options change. Not timed.
