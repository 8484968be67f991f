# A restored member never found the voter that had moved

- **Found by.** A model testing the operator's tools.
- **Symptom.** Its backup listed no other running member. It served subqueries, but its own queries got 503.
- **Cause.** The voter announced its address to each member once for each start.
- **Fix.** Every 10 s, each voter announces itself to one random member that has not polled for 25 s.
- **Second fix.** The test timed out in one run of CI. With one other member down, three random choices all miss the restored one in one run of eight, and a real member could wait without a bound.
  The silent members now take turns, as do the down members that get a join receipt. `MemberRotationTest` checks the order.
- **Test.** `RestoredDiskTest.restoredMemberFindsTheVoterThatHasMovedSinceItsBackup`.
- **Script.** `restored_member_misses_moved_voter.py`, which must now also delete the voter's `location`.
- **Cost.** One more connection attempt every 10 s from each voter while a member is down. Not timed.
