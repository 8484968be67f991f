# A backup from before the first publish passed as a new member

- **Found by.** Named by the fixes for [a second join](restored-member-joins-again.md) and [a recovery](restored-live-disk-switches.md), and reproduced by a model testing them.
- **Symptom.** A snapshot member was restored to its time as a live member, under its current `peer.yaml`. It published its withdrawn rows by itself after an expulsion and a second join. If 0.2.0 wrote the backup, it also did so after `peer recover`.
- **Cause.** A disk without a recorded publish counted as new. A live member of 0.2.0 has no `publish.state` at all.
- **Fix.** A disk is new only if it has neither that file nor accepted tables. A used one publishes by itself only if it has been active since the last recovery, and since the leave of a member that had published. The file records both.
  A leave records that the member never published. If a voter of 0.2.0 omits that, a used disk needs the command.
- **Open.** A state directory that has never run has the same files as a new member's, and the database beside it has no mark of its age. Suspending it would also suspend each new member under a departed name.
  `SnapshotRestoreTest.backupFromBeforeTheFirstStartThatJoinsAgainPublishesOnlyOnCommand` is expected to fail.
- **Test.** `SnapshotRestoreTest.liveBackupThatJoinsAgainPublishesOnlyOnCommand` and `liveBackupAnswersNoQueryAfterARecovery`. `successorThatRanLiveSwitchesWithoutACommandAfterARecovery` covers the ordinary case.
- **Script.** `restore_leaks.py` with `rejoin`, `old` and `old-rejoin`.
- **Cost.** A new field in `publish.state`. In a network that has been recovered, a live member of 0.2.0 that upgrades and switches to snapshots in one restart needs `peer publish`.
