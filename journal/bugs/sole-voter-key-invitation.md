# A sole voter's invitation to replace its own key was unusable

- **Found by:** a model testing the operator's tools. 0.2.0 has it.
- **How it showed:** `peer invite --replace-key` succeeded for the only voter, and each `peer join` with it failed with "peer bonn is unreachable: it is not a member".
- **Cause:** A member stops for its join, and a majority of the voters must save that. The only voter was the joining member.
- **Fix:** `MemberValidator.validateInvite` refuses the invitation, and names `peer replace-voter`. On real processes, the key was then replaced from the new voter, and the role was moved back.
  The manual also covers two voters, where the remaining one is no majority. That invitation is not refused. A network of one member needs a second one for the replacement.
- **Test:** `MembershipCommandTest.refusesToReplaceTheKeyOfTheOnlyVoter`. Script: `sole_voter_cannot_replace_key.py`.
- **Cost:** not timed.
