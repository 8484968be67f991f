# Two voters that left at once got one replacement

- **Found by.** A model testing the core.
- **Symptom.** Two of five voters left at the same time, and four remained although another member ran.
- **Cause.** Each leaving peer chose the same member, or counted the other's replacement as a spare voter. The leader did not check the number.
- **Fix.** A removal names the number of voters that must remain. If the leader refuses it, the peer chooses another replacement.
- **Test.** `MembershipTest.replacesEachOfTwoVotersThatLeaveAtOnce`.
- **Script.** `concurrent_voter_leaves_share_replacement.py`.
- **Cost.** A new protocol field, which a leader of 0.2.0 ignores.
