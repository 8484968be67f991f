# A recovery published the database of a member with `refresh: manual`

- **Found by.** A model testing the operator's tools.
- **Symptom.** The voter was recovered from a backup before the member's first publish. The member then served and published rows that it had not published.
- **Cause.** The recovered registry had no manifest to suspend, so the member took that for its first start as a snapshot member.
- **Fix.** `publish.state` records that a snapshot was committed. If a recovered registry then has the member as live, it keeps its database closed, and publishes under the [rule for suspended snapshots](member-restored-with-the-voter.md).
- **Test.** `OutdatedRegistryTest.recoveryFromBeforeASwitchToSnapshotsPublishesOnlyOnCommand`.
- **Script.** `recovery_publishes_manual_member.py`.
- **Cost.** A new field in `publish.state`, and one more write of it at each switch of the mode.
