# A saved mapping hid that a restored voter had lost a withdrawal

- **Found by.** A model testing the registry's fixes.
- **Symptom.** The only voter was restored from before a publish that withdrew a row, and saved one mapping. A member that had seen the withdrawal returned, and got the row in a `complete` answer.
- **Cause.** The rollback checks ordered two states by version first. That holds only within one history.
- **Fix.** They use `Versions.exceedsEither`, and a member keeps a stamp that has the higher data version.
- **Test.** `RestoredDiskTest.laterVersionDoesNotHideLostDataVersion`.
- **Script.** `restored_voter_hides_lost_publish.py` exits with 0, also with `--control`.
- **Cost.** None.
