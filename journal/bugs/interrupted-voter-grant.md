# A lost member kept the voter role of an interrupted grant

- **Found by.** A model testing the core, as a lead.
- **Symptom.** Shown by the test alone: a holder without an approval that never joined the Raft group never lost the role.
- **Cause.** `RolePolicy` settled only the pending holders with an approval.
- **Fix.** It revokes the role of any that is lost.
- **Test.** The case `VVVVVG` of `RolePolicyTest`.
- **Script.** None.
- **Cost.** None.
