# `cluster down` missed its peers, or stopped another directory's

- **Found by:** a model testing the operator's tools.
- **How it showed:** After a killed `cluster up`, or one through a symbolic link, `cluster down` stopped 0 peers. In a copy of the directory it stopped the original's peers.
- **Cause:** The commands trusted the pid and the spelling of the path in cluster.json.
- **Fix:** `PeerProcesses.locateProcesses` finds each peer by the inode of its working directory, which is its state directory.
- **Test:** `ClusterLifecycleTest.upFindsRunningPeersWithoutRecordedPidsThroughASymbolicLink` and `downInACopyStopsNoPeerOfTheOriginal`.
- **Script:** `operations/cluster_down_misses_running_peers.py`, `operations/cluster_down_on_copy_stops_original.py` exit with 0, with and without `--control`.
- **Cost:** One pass over `/proc` for each command; not timed.
