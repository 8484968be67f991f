# Batches and records missed a respelled foreign key

- **Found by.** A model testing live members.
- **Symptom.** Concurrent `LIKE 'StA%'` searches lost the row that stores `STA 1`. After a commit, `COUNT` counted such a row's record twice.
- **Cause.** A batch filed rows under their published spelling, and looked up the stored one. Spellings were verified only in the tables that a subquery names, not in those that its records come from.
- **Fix.** A batch files rows before respelling. The tables of a record are verified too.
- **Test.** `ServerMigrationTest.batchedPrefixesFindARespelledRow` and `recordOfAGrandchildHasTheCurrentSpelling` fail without the fix.
- **Script.** `concurrent_prefix_search_misses_respelled_rows.py`, `record_of_grandchild_uses_stale_spellings.py` exit with 1 before the fix, and with 0 after it.
- **Cost.** A subquery that reads records can scan their parents' tables once for each state. Not timed.
