# A member that joined after the backup could not expose a restored voter

- **Found by.** A model testing the registry's fixes.
- **Symptom.** The restored sole voter served a deleted mapping as current. The running member that had seen the deletion reported that it was expelled.
- **Cause.** The voter refuses a key that its disk does not list, so it never saw that member's versions.
- **Fix.** The leader signs the versions of each join. A member that is refused shows that receipt, and the voter compares it with its history. It believes only its own signature, so an outsider cannot stop it. A member that joined through 0.2.0 has no receipt.
- **Test.** `RestoredDiskTest.memberThatJoinedAfterTheBackupStopsRestoredVoterUntilRecovery`, and `expelledMemberStopsNoVoterWithItsReceiptOrAnAlteredOne` for the signature.
- **Script.** `later_member_does_not_expose_restore.py` exits with 0, also with `--control`.
- **Cost.** A new file, field and message, which non-members may send.
