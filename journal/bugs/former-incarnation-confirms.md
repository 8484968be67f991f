# A voter's disk from before a revocation confirms an old version

- **Found by:** an [exhaustive model](untested-mirror-faults.md#the-models) of successive voter changes.
- **How it showed:** Among 17 processes, a voter's role was revoked and granted again while it was cut off from six of its witnesses, so it chose others. It and a second voter then returned with disks from before.
  Cut off from all members that held its new marks, it started on the old ones. With two voters that had missed a deletion, it confirmed version 245 after 246 was acknowledged.
  Its old log must end with a snapshot, as 1 in 128 does, or it needs a leader before it confirms.
- **Cause:** A new incarnation does not write to the witnesses of the last one. Raft tells incarnations apart, but `QuorumReader` counts replies by name.
- **Fix:** A configuration carries the incarnations of its voters. An incarnation is the index of the configuration before the voter's addition, plus one, in every release.
  A reply therefore counts only if the index of its own configuration reaches that voter's incarnation. If only voters of 597893b4 report the newest configuration, no incarnations are known,
  and only replies with that configuration count. The options were:

  | Option | Problem |
  | --- | --- |
  | Send incarnations with each status and configuration | Built first (c6ac7482). It still counted an old release's reply, and one whose log ends with its own removal. A configuration from an old voter hid the same one with incarnations, and a discarded voter was not asked again. The configuration's index says the same without a field in the status. |
  | Count only replies that name the newest configuration | An election during a change of the voters would delay queries. It is the fallback for old voters. |
  | Write the first mark of an incarnation to the former witnesses | A new grant is the documented remedy when those are gone. |

- **Test:** `RegrantedVoterTest.formerIncarnationOfAVoterConfirmsNoOldVersion`. `RandomVoterChangeTest` runs the real `QuorumReader` on 48,000 reads of 500 random histories, with none, half or all of the replies
  in the old release's form, in under 3 s. Without the rule it fails at seed 2. It models marks as one number an incarnation, and has no terms, learners or retries.
- **Limit:** A member that still runs 597893b4 counts by name.
- **Script:** `former_incarnation_confirms.py` failed twice before the fix. It passed when the voter reached its current witnesses, and when its log did not end with a snapshot.
