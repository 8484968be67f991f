# An open invitation failed once its voters were replaced

- **Found by.** A model testing the registry, as a lead.
- **Symptom.** `peer join` failed after 30 s with "holds no replica of the registry".
- **Cause.** An invitation lists the voters of its time, and a former voter named no current one.
- **Fix.** A member that is no voter redirects a join. If all those members are down or have left, a new invitation is needed.
- **Test.** `MembershipTest.invitationOutlastsTheRoleOfItsVoters`.
- **Script.** None.
- **Cost.** None.
