# `cluster start` ran another host's peer from the directory of `cluster init`

- **Found by:** a model testing the operator's tools.
- **How it showed:** The copy started on the administrator's machine, and replaced the member's saved layout with that of an old database.
- **Cause:** The command compared hosts only in a directory that `cluster up --host` had used.
- **Fix:** In a cluster with several hosts, it refuses any other directory, as `cluster up` does without `--host`.
- **Test:** `MultipleHostsTest.startIsRefusedInADirectoryThatBelongsToNoHost`.
- **Script:** `cluster_start_runs_peer_of_other_host.py` now exits with 0.
- **Cost:** A host's first start must be `cluster up --host`, as the manual describes it.
