# A restored sole voter served old mappings

- **Found by.** A model reading the journal; reproduced by a model testing the registry.
- **Symptom.** A member deleted a mapping and restarted while the only voter was restored. The mapping was in force again. Tests also showed that a reused data version went unnoticed unless the voter stood at exactly the number that a member knew.
- **Cause.** Members kept the versions that they had seen only in memory, and a voter asked for them only at its start.
- **Fix.** In a network without witnesses, `SeenVersions` stores the newest versions and their hashes in `registry/seen`. Status requests, polls and changes carry them. `RollbackDetector` stops a voter that has other hashes
  for them, or that leads one or two voters with a shorter log. [A later fix](restart-hides-reused-data-version.md) stores the hashes of data versions.
  `peer recover`, the remedy, now jumps past the versions that members have seen, since a backup from before an earlier recovery repeated its numbers. It stops at a member that the others no longer know as a voter.
- **Test.** `RestoredDiskTest`; all seven tests fail without the fix. `OutageTest.reusedVersionIsNeverConfirmed` and `ManifestTest.restoredVoterDoesNotBringBackAnEarlierSnapshot` relied on a member that forgets, and now delete its file.
  The former now expects the next change to be refused. `OutageTest.recoveryRanksLogWithAcknowledgedChangeAboveLongerLogOfOlderTerm` adds the missing test of the choice of a log; it passes on 0.2.0 too.
- **Script.** `registry/k9_restored_founder_serves_old_mappings.py` exits with 0, also with `--control`.
- **Cost.** In networks without witnesses, one synced write for each version that a member sees; a query or acknowledgement waits up to 250 ms for it. A new file, and new protocol fields.
