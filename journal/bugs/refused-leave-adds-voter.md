# A refused leave made another member a voter

- **Found by.** A model testing the registry.
- **Symptom.** The leave of a voter that was a member's last gateway got 409, and its replacement kept the role.
- **Cause.** `MemberChanges.removePeer` granted the role after checking only the mappings.
- **Fix.** It checks the gateways first too, and revokes the role if the leader refuses the removal for any other cause. If that fails, the outcome is `outcome_unknown`.
- **Test.** `MembershipTest.refusedLeaveOfLastGatewayAddsNoVoter`, which fails without the fix, and `removalThatTheLeaderRefusesRevokesItsReplacementVoter`.
- **Script.** `registry/refused_leave_adds_voter.py` exits with 0, also with `--control`.
- **Cost.** None.
