# An intact member stayed unreached after two recoveries

- **Found by.** A model testing the operator's tools.
- **Symptom.** After two runs of `peer recover` that lost more than 16 publishes, a running member claimed that it was restored.
- **Cause.** It first looked for the recovered manifest in `publish.state`, which no longer had it.
- **Fix.** After a recovery, only the process's [evidence against a restore](member-restored-with-the-voter.md) decides.
- **Test.** `SnapshotRestoreTest.intactMemberPublishesAfterRepeatedRecoveriesThatLoseManyPublishes`.
- **Script.** `repeated_recovery_suspends_refresh.py`.
- **Cost.** None.
