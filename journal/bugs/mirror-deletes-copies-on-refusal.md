# A mirror deleted the last copy while a voter ran on an old disk

- **Found by.** A model testing the operator's tools.
- **Symptom.** The owner's disk was lost, and the sole voter started on a disk from before the mirror's join. The mirror deleted its copies within 20 s, and was a member again on the voter's newer disk.
- **Cause.** It took each refusal of its key for an expulsion.
- **Fix.** A refused process sends its directory's version to the voters, its gateways and one other member. It deletes its copies only once one of them has confirmed a later directory that lacks its key, or after its own acknowledged leave.
- **Test.** `SnapshotRestoreTest.mirrorDeletesItsCopiesOnlyAfterAConfirmedRemoval`.
- **Script.** `old_voter_disk_makes_mirror_delete_last_copy.py`.
- **Cost.** A new message, which non-members may send, and from which they can infer the directory's version. An expelled mirror keeps its copies until the voters have a majority and it reaches a member of a release after 0.2.0.
