# A void invitation replaced a key

- **Found by.** A model testing the registry.
- **Symptom.** A `--replace-key` invitation worked again once its author had regained the voter role.
- **Cause.** It was never deleted; a join checked only the author's current role.
- **Fix.** A change of the author's voter role deletes it, and so does `peer recover`. For invitations that 0.2.0 stored, a join checks the author's retained history.
- **Test.** `MembershipTest.keyInvitationStaysVoidWhenItsAuthorRegainsTheVoterRole`. `refusesKeyReplacementInvitedByFormerVoter` now expects the message for a revoked invitation.
- **Script.** `registry/void_key_invitation_becomes_valid.py` exits with 0, also with `--control`.
- **Cost.** None.
