# A withheld table stayed in the snapshot

- **Found by.** A model testing the operator's tools.
- **Symptom.** A new view `letter` made the peer withhold the table `Letter`. With `refresh: manual`, all its rows stayed in `complete` answers.
- **Cause.** The withdrawal compared names exactly, and the catalog without letter case.
- **Fix.** A new or edited view withdraws the table that the catalog finds under its name.
- **Test.** `SnapshotRestoreTest.newViewWithdrawsTheTableWhoseNameDiffersInCase`.
- **Script.** `withheld_table_stays_in_snapshot.py`.
- **Cost.** None.
