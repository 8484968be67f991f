# A moved sole voter never started if it was every member's gateway

- **Found by.** A model testing the operator's tools.
- **Symptom.** All queries got 503, also after the documented copy of `registry/members`.
- **Cause.** The voter waits for an answer from a member, the members knew only its old address, and its file got the new one only after its start.
- **Fix.** A member stores its unsaved address as a second record of that file. A member that starts from a copy uses it until the voters save one. The check for an old disk is unchanged.
- **Test.** `SoleVoterCommandTest.movedVoterStartsOnceItsMemberHasACopyOfItsDirectory`.
- **Script.** `moved_founder_waits_for_gateway_members.py` exits with 1 before the fix, and with 0 after it.
- **Cost.** The operator still copies the file, since no connection exists. 0.2.0 reads only the first record.
