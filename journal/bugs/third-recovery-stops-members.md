# Running members did not follow a recovery from a backup before two others

- **Found by.** A model testing the core.
- **Symptom.** Each query at a running member got 503 until it restarted.
- **Cause.** Each recovery added twice its gap to the log index, but one that jumps past earlier ones added that jump only once. Members kept the former configuration, whose index was higher.
- **Fix.** The index always grows by twice the gap.
- **Test.** `RestoredDiskTest.runningMemberFollowsARecoveryFromABackupBeforeTwoOthers`.
- **Script.** `third_recovery_leaves_members_unconfirmed.py`.
- **Cost.** None.
