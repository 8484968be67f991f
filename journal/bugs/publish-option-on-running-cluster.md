# `cluster up --publish snapshot` left running peers live

- **Found by:** a model testing the operator's tools.
- **How it showed:** The command reported success. The peers kept answering with unpublished commits, and each switched at its next restart.
- **Cause:** It saved the defaults, and skips running peers.
- **Fix:** It refuses to change the defaults while a peer runs, and names `cluster down`.
- **Test:** `PublishClusterTest.publishDefaultsChangeOnlyWhileNoPeerRuns`.
- **Script:** `cluster_up_ignores_publish_for_running_peers.py` exits with 0.
- **Cost:** The switch needs a stop of the host's peers, or `publish` in each `peer.yaml`.
