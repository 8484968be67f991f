# Waiting changes blocked a peer's reads of the registry

- **Found by.** A model testing the core, as a lead; reproduced by a model testing the registry's fixes.
- **Symptom.** While 20 saves waited for a stalled voter, `GET` of a mapping got 503 after 29 s.
- **Cause.** Reads and changes shared 16 threads.
- **Fix.** Changes have their own pool.
- **Test.** `OutageTest.readDoesNotWaitForChangesThatHaveNoLeader`.
- **Script.** `waiting_changes_block_reads.py` exits with 0, also with `--control`.
- **Cost.** Up to 16 more threads.
