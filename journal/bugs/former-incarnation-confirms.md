# A voter's disk from before a revocation confirms an old version

- **Found by:** an [exhaustive model](untested-mirror-faults.md#the-models) of successive voter changes.
- **How it showed:** Among 17 processes, a voter's role was revoked and granted again while it was cut off from six of its witnesses, so it chose others. It and a second voter then returned with disks from before.
  Cut off from all members that held its new marks, it started on the old ones. With two voters that had missed a deletion, it confirmed version 245 after 246 was acknowledged.
  Its old log must end with a snapshot, as 1 in 128 does, or it needs a leader before it confirms.
- **Cause:** A new incarnation does not write to the witnesses of the last one. Raft tells incarnations apart, but `QuorumReader` counts replies by name.
- **Fix:** None; the bug is open. These were considered, and none was built:

  | Option | Problem |
  | --- | --- |
  | Send incarnations with each status and configuration | Looks right. It changes the protocol of every query, and voters of 0.2.0 send none. |
  | Count only replies that name the newest configuration | An election during a change of the voters would delay queries. |
  | Write the first mark of an incarnation to the former witnesses | A new grant is the documented remedy when those are gone. |

- **Test:** `RegrantedVoterTest.formerIncarnationOfAVoterConfirmsNoOldVersion`, expected to fail.
- **Script:** `former_incarnation_confirms.py` failed twice. It passed when the voter reached its current witnesses, and when its log did not end with a snapshot.
