# A repeated recovery overwrote the retired log

- **Found by.** A model testing the core, as a lead.
- **Symptom.** After a second `peer recover --accept-data-loss`, the log from before the first was gone.
- **Cause.** Both wrote `raft.log.retired`.
- **Fix.** An earlier file gets a numeric suffix.
- **Test.** `RestoredDiskTest.repeatedRecoveryKeepsTheFirstLog`.
- **Script.** None.
- **Cost.** None.
