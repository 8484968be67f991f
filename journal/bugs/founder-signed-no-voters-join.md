# A restored founder ran on once no voter had its receipt

- **Found by.** A model reading the fix for a [restored founder](founder-gets-no-receipt.md).
- **Symptom.** In the test, the voter role passes from the founder to a second member, and on to a third that joined later. The founder returned on a disk that lists no other member, and kept confirming version 1.
- **Cause.** It believes only its own signature, and a voter held only the receipt of its own join.
- **Fix.** Each voter signs its versions for the others, and they copy all such receipts from each other when the voters change, and every 10 s (`VoterReceipts`). A member that is down gets the one that it signed.
  That also covers joins through 0.2.0, if the founder is a voter after the upgrade. Otherwise nothing that it signed exists, and its disk equals that of a new network.
- **Test.** `RestoredDiskTest.restoredFounderStopsAlthoughItSignedTheJoinOfNoVoter`.
- **Script.** None.
- **Cost.** A new message and file, and one request between each two voters every 10 s. Not timed.
