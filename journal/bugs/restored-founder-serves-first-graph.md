# A founder on its first backup served its first graph as current

- **Found by.** A model testing the operator's tools.
- **Symptom.** A backup from before all joins was restored. For 25 to 48 s the founder answered `complete` at version 2, while the network was at 17.
- **Cause.** That disk lists nobody to ask, so it ran until [a receipt](founder-gets-no-receipt.md) arrived.
- **Fix.** A member directory with one member gets a [`FileStamp`](old-disk-after-resume.md). If the file is a copy, the voter waits for another member's directory, or for `peer resume`.
- **Limit.** The revert of a whole file system, or a backup from before this release, still depends on the receipt. The tests of receipts now revert in that way. `peer recover` on such a disk still founds a second network.
- **Test.** `RestoredDiskTest.restoredFounderWithoutOtherMembersStartsOnlyOnCommand`.
- **Script.** `restored_founder_forms_own_network.py`.
- **Cost.** A network of one member needs `peer resume` once after its state directory is restored or copied.
