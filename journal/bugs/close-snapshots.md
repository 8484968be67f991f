# Two close snapshots kept a follower from catching up

- **Found by.** A model testing the registry's fixes.
- **Symptom.** A voter was paused during ten edits of 1.8 MB and a rolling restart. On its return each leader threw `NullPointerException`, and with two other voters stopped every save got 503.
- **Cause.** Compaction by size took snapshots five entries apart. MicroRaft keeps 12 entries before a snapshot, and moves the start of its log back to them even if they are gone.
- **Fix.** The Raft node takes no snapshot within 12 entries of the previous one or the next periodic one. `LogStore` compacts its file by size without the node.
- **Test.** `VoterFaultTest.followerCatchesUpAfterLargeEditsAndRestartsOfAllOthers`.
- **Script.** `close_snapshots_strand_follower.py` exits with 0, also with `--control`.
- **Cost.** Under large edits the file is rewritten more often, and can exceed its 8 MiB of entries by 12 entries.
