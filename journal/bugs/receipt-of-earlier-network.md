# A member of an earlier network stopped a new network's voter

- **Found by.** A model testing the follow-up fixes of the registry and the snapshots.
- **Symptom.** A founder deleted `registry/` and ran `peer create` again. A former member still ran, and the new network answered 503. 170d5c1c answers.
- **Cause.** The founder kept its key, so it accepted that member's join receipt as proof of lost versions.
- **Fix.** A founding voter signs its receipts with a random salt in `registry/`.
- **Test.** `RestoredDiskTest.receiptOfAnEarlierNetworkStopsNoVoterWithTheSameKey`.
- **Script.** `earlier_network_stops_voter.py` exits with 0, also with `--control`.
- **Cost.** One more file at a founding voter.
