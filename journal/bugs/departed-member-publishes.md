# A member that had left published after a recovery

- **Found by.** A model testing the operator's tools.
- **Symptom.** The voter was recovered from before the leave. The departed process, which still ran, published again, also rows that were added after the leave.
- **Cause.** The publisher did not know of the leave. After the [rule for recoveries](member-restored-with-the-voter.md), it took a process that had published on command, or a network with witnesses.
- **Fix.** A confirmed removal suspends the refresh, and any suspension ends the process's evidence against a restore.
- **Test.** `SnapshotRestoreTest.departedMemberPublishesNothingAfterARecovery`.
- **Script.** `departed_member_publishes_after_recovery.py`, with a `peer publish` before the backup.
- **Cost.** None.
