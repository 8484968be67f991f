# A disk from before the switch to snapshots published after a recovery

- **Found by.** A model testing the operator's tools.
- **Symptom.** The voter's state and database came from a backup of its time as a live member, and its `peer.yaml` was current. After `peer recover` it published withdrawn rows.
- **Cause.** Registry and disk both showed an ordinary switch to snapshots.
- **Fix.** `publish.state` records the last recovery after which the member ran live. After a later one, the switch needs a command. The recovered voter sees that in its directory, and keeps its database closed from the start. Later fixes cover [another member](restored-live-disk-answers.md) and [a backup by 0.2.0](live-backup-passes-as-new-member.md).
- **Test.** `SnapshotRestoreTest.voterRestoredToItsLiveStateSwitchesToSnapshotsOnlyOnCommand` and `PublisherTest.formerLiveMemberClosesItsDatabaseIfItsDirectoryShowsARecovery`.
- **Script.** `recovered_voter_publishes_old_database.py`.
- **Cost.** A new field in `publish.state`. A live member that was down during a recovery, and starts with `publish: snapshot`, needs `peer publish`.
