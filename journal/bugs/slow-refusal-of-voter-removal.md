# Without a majority, the removal of a voter was refused late

- **Found by.** A model testing the core.
- **Symptom.** With `mappings=keep`, the 503 took 3.7 s for each candidate.
- **Cause.** Each failed grant counted as a problem of that candidate.
- **Fix.** The peer tries no candidate if it could not confirm the member directory.
- **Test.** `MembershipTest.removalOfAVoterWithoutAMajorityTriesNoReplacement`.
- **Script.** `voter_leave_without_majority_takes_long.py`.
- **Cost.** None.
