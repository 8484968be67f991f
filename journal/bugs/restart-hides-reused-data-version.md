# A voter's restart hid a reused data version

- **Found by.** A model fixing the registry; reproduced by a model testing that fix.
- **Symptom.** A restored sole voter passed the data version of a lost withdrawal, and restarted. A member that had seen the withdrawal then got the row in a `complete` answer.
- **Cause.** The voter kept the hashes of data versions only in memory, and none for the numbers inside one log entry.
- **Fix.** `ManifestHistory` stores the last 65,536 in `registry/data-versions`, and covers those numbers.
- **Test.** `RestoredDiskTest.reusedDataVersionIsExposedAfterRestartUntilRecovery`, `ManifestHistoryTest`.
- **Script.** `restored_voter_hides_lost_publish.py --restart` exits with 0, also with `--control`.
- **Cost.** Without witnesses, a new file and one more synced write at each voter for each data version.
