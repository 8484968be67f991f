# A member of an earlier network stopped a voter that had joined

- **Found by.** A model testing the core, as a lead.
- **Symptom.** A voter deleted `registry/`, kept its key and joined another network. Once it was the voter there, a running member of the first network made every query fail.
- **Cause.** Only founding voters had a salt for their join receipts.
- **Fix.** The first join of a state directory creates one too.
- **Test.** `RestoredDiskTest.receiptOfAnEarlierNetworkStopsNoVoterThatJoinedWithTheSameKey`.
- **Script.** `joined_voter_accepts_earlier_receipt.py` exits with 1 before the fix, and with 0 after it.
- **Cost.** One more file at each member.
