# A member that had once left published a restored database after a recovery

- **Found by.** A model testing the fix for [a backup from the live time](live-backup-passes-as-new-member.md).
- **Symptom.** A snapshot member and the voter were restored to the member's time as a live member. After `peer recover` it published a withdrawn row by itself, if it had left and joined again before the backups or after the recovery.
- **Cause.** The check for a disk from before a recovery skipped the manifest of a leave. That manifest said that the member had never published, since the recovered log had lost its publishes.
- **Fix.** `Publisher.isSwitchLost` applies that check to every manifest without a snapshot.
- **Test.** `SnapshotRestoreTest.liveBackupPublishesOnlyOnCommandAfterALeaveAndARecovery` failed before, in both orders.
- **Script.** `recovery_after_leave_leaks.py` with `before` and `after`.
- **Cost.** A snapshot member that left before a recovery and joins again after it needs `peer publish`, as the members that stayed do. Not timed.
