# A suspension moved a mapping into the suspender's quota

- **Found by.** A model testing the registry, as a lead.
- **Symptom.** After a suspension, the target could exceed its 4 MiB.
- **Cause.** `RegistryState.countAuthorBytes` counted each revision for its author.
- **Fix.** A suspended mapping counts for its target. The quota is checked only for the author of a change, so a full target does not block a suspension by another member.
- **Test.** `MappingChangeTest.limitsOnlyTheMemberThatFillsItsQuota`.
- **Script.** None.
- **Cost.** None.
