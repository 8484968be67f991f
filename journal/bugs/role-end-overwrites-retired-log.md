# The end of a voter role overwrote the retired log

- **Found by.** A model reading the registry, and reproduced by one testing it.
- **Symptom.** A former voter's `raft.log.retired` held a change that `peer recover` had given up. After the member had become a voter again and lost the role, no file had that change.
- **Cause.** Only `peer recover` [kept an earlier file](recovery-overwrites-retired-log.md).
- **Fix.** Both use `LogStore.rotateRetiredFile`.
- **Test.** `LogStoreTest.retiringALogKeepsTheEarlierOnes` failed before.
- **Script.** `retired_log_is_overwritten.py` failed before, and passes now.
- **Cost.** One log stays on disk for each time that a member loses the voter role.
