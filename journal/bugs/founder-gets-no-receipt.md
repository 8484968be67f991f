# A restored founder ran on as a network of its own

- **Found by.** A model reading the fix for a [restored sole voter](restored-sole-voter.md).
- **Symptom.** In the test, a founder returns on a disk that lists no other member, after another member has become the voter. It kept confirming version 1.
- **Cause.** A member showed its join receipt only to a voter that refused its poll, and no member polled the founder.
- **Fix.** At each survey, a voter shows its receipt to one random member that is down, as such a founder seems to be. That takes 10 s if the founder is a voter and the only one down, and 50 s more if it is no voter.
  It needs a voter whose join the founder signed. Until then the founder's disk equals that of a new network.
- **Test.** `RestoredDiskTest.founderRestoredFromBeforeAllJoinsStopsAlthoughNoMemberPollsIt` fails without the fix.
- **Script.** None.
- **Cost.** While a member is down, one connection attempt by each voter every 10 s.
