# A restored voter published its withdrawn rows again after `peer recover`

**Found by.** A model testing the operator's tools.

**Symptom.** The sole voter, a snapshot member, was restored with its database. After `peer recover` it exported that database without a
command, and a withdrawn row was in `complete` answers again.

**Cause.** A restore shows as a manifest that `publish.state` does not know. Here both came from one backup.

**Fix.** `peer recover --accept-data-loss` deletes the `publish.state` of its own member, which then publishes only on command. It always does,
since the members that have seen a later version may be down.

**Test.** `SnapshotFaultClusterTest.recoveredVoterPublishesOnlyOnCommand` failed before. So did `restored_founder_republishes_withdrawn_rows.py`.

**Cost.** That member is unreached until `peer publish`, also if its disk was current. The command says so.
