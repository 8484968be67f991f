# A restored member answered from its old database until it had read its manifest

- **Found by.** Named by the [fix for the voter](restored-live-disk-switches.md), and reproduced by a model testing that.
- **Symptom.** A snapshot member and the voter were restored to the member's time as a live member, under its current `peer.yaml`. After `peer recover`, four answers in the first 0.2 s of its process had a withdrawn row. The same happened after an expulsion with `--mappings keep` and a second join.
- **Cause.** A member that switches to snapshots [opens its database at once](switch-to-snapshot-unreached.md). Its stored directory does not show the recovery.
- **Fix.** Its first subqueries wait until the voters have confirmed that there was no new recovery, and that its manifest is not that of a leave.
- **Test.** `SnapshotRestoreTest.liveBackupAnswersNoQueryAfterARecovery` and `liveBackupThatJoinsAgainPublishesOnlyOnCommand`.
- **Script.** `restore_leaks.py` with `window` and `rejoin`.
- **Cost.** In a process that switches to snapshots, the first subqueries wait for one read of the registry, and fail while it cannot reach the voters. Not timed.
