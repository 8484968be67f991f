# A leaving voter gave its role to a member behind it

- **Found by.** A model testing the core.
- **Symptom.** The only voter left with `--mappings keep`. Its replacement was a volunteer whose only gateway it was, so every query got 503 once it stopped.
- **Cause.** The choice ranked volunteers above members with an inbound port, and the leader counted a voter that it reached through the leaving member.
- **Fix.** The choice skips members whose last gateway leaves, and ranks an inbound port first. The leader refuses to remove the last gateway of half of the other voters.
- **Test.** `AddressCommandTest.leavingGatewayHandsTheVoterRoleToNoMemberBehindIt`.
- **Script.** `leaving_gateway_hands_role_to_its_dependent.py`.
- **Cost.** None.
