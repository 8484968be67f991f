# A new voter that could not store the log kept its role

- **Found by.** A model that fixed the choice of a [replacement with a full disk](full-replacement-voter.md).
- **Symptom.** The disk passed the check for free space, and then refused the log. The grant failed, but `peer list` showed a voter that never voted.
- **Cause.** The role is saved before the copy. The leader [revoked it from such a member](interrupted-voter-grant.md) only in a network with an approved volunteer.
- **Fix.** `RoleKeeper` always watches the holders that do not vote, and revokes their role after the replacement delay of 60 s. It leaves the other voters of such a network alone.
- **Test.** `VoterProcessTest.newVoterThatCannotStoreTheLogLosesItsRole`, with a process whose files are limited to 4 MiB.
- **Script.** None.
- **Cost.** A copy of the log that takes over 60 s needs a higher `replaceAfterSeconds`. The leader reads its own status once a second. Not timed.
