# A restored member that joined again published its withdrawn rows

- **Found by.** A model testing the operator's tools.
- **Symptom.** A snapshot member was expelled, restored from a backup, and joined again. It published its old database without a command.
- **Cause.** The manifest of a leave had no request id, so every disk passed as current.
- **Fix.** That manifest keeps the id of the last publish. A member publishes by itself only if that is its last request, or if it is a [new member](live-backup-passes-as-new-member.md) under the name.
- **Test.** `SnapshotRestoreTest.memberThatJoinsAgainPublishesByItselfUnlessItWasRestored` and `PublishLogTest.knowsALeaveOnlyIfItIsNewOrHasTheLastPublish`.
- **Script.** `restored_member_publishes_after_rejoin.py`.
- **Cost.** A new field of a manifest. If a voter of 0.2.0 omits it, an intact member needs `peer publish` after it joins again.
