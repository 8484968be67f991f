# The only voter did not restart while the other members were down

- **Found by.** Models testing the registry and the operator's tools.
- **Symptom.** The founder of a network of two restarted while its partner was down. Each query got 503, and `peer resume` and `peer expel` failed.
- **Cause.** The wait for one other member, which can expose an old disk, also ran during a resumption. Personal tokens had a second such wait.
- **Fix.** `peer resume` ends both, and both errors name it. A start without the command still waits, since it is the only check of such a disk.
- **Tests.** `OutageTest.soleVoterResumesOnCommandWhileAllOtherMembersAreDown` and `RestoredTokensTest.soleVoterAcknowledgesNoRevocationAloneAndResumesItsTokensOnCommand`.
- **Scripts.** `sole_voter_does_not_restart.py` and `founder_waits_for_absent_member.py`.
- **Cost.** None.
