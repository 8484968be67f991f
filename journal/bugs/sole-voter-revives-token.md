# A restored sole voter revived a token whose revocation had no warning (partly open)

- **Found by.** A model testing the fix for [restored tokens](restore-revives-tokens.md).
- **Symptom.** A sole voter revoked a token while one of two members was down, and reported that as stored. It was restored while the other was down, and accepted the token until a minute after that one returned.
- **Cause.** At a sole voter, both a write and a read needed one member, and these need not be the same.
- **Fix.** Its write needs all holders. Until they have stored it, the revocation has the warning and is repeated every 5 s instead of every minute.
- **What that leaves.** A restore before that write completes still revives the token, as at any member whose revocation has the warning. The restored voter sees the same as after a plain restart with one member down.
  Refusing its tokens then would make each member a single point of failure for them.
- **Test.** `RestoredTokensTest.soleVoterRepeatsARevocationUntilEachMemberHasIt`, on real processes. `soleVoterRevivesNoTokenWhileTheHolderOfItsRevocationIsDown` is expected to fail.
- **Script.** `sole_voter_revives_token.py` still fails, since it restores the voter despite the warning.
- **Cost.** While a member is down, a sole voter with revoked tokens sends up to 32 small requests every 5 s. Not timed.
