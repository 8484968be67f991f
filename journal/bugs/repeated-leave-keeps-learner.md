# A repeated leave of a voter left a replacement that did not vote

- **Found by.** A model testing the core.
- **Symptom.** The client of a leave gave up while the replacement copied the log. The repeated leave succeeded with five listed voters, of which four voted, so two failures stopped all queries.
- **Cause.** Only a retry of the grant promotes a new voter, and the repetition counted the holders of the role.
- **Fix.** A removal of a voter first completes the grants to holders that do not vote, unless five others vote. If such a holder is down, the removal fails until the leader has [revoked its role](new-voter-never-votes.md).
- **Test.** `MembershipTest.repeatedLeaveOfAVoterCompletesTheGrantToItsReplacement`.
- **Script.** `repeated_voter_leave_keeps_learner.py`.
- **Cost.** One more confirmation in each removal of a voter. Not timed.
