# The cluster commands waited for peers that could not answer

- **Found by:** a model testing the fixes of answers and tools.
- **How it showed:** `cluster up` was still waiting after 70 s if a voter had no `peer.yaml`, or on a reinstalled host after a member had left. `cluster start` took 67 s to give up on a paused peer.
- **Cause:** The waits of `cluster up` had its whole 600 s. The wait for layouts ran even if no mapping was left to save. `cluster start` gave a running peer the time of a new one.
- **Fix:** While a member is skipped, `cluster up` waits 25 s for the registry. It waits for layouts only if it has a mapping to save. `cluster start` gives a running peer 25 s.
- **Test:** In `ClusterLifecycleTest`: `upFailsIfTheVotersHaveNoConfigFile`, `newPeerJoinsChangesItsLayoutLeavesAndJoinsAgain` and `upAndStartFailForAPausedPeerAndLeaveItRunning`.
- **Script:** `cluster_up_waits_for_skipped_voter.py` exits with 0, with and without `--control`. So does `pending_mappings_wait_for_former_member.py`.
- **Cost:** None.
