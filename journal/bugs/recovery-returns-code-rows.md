# After `peer recover`, answers had withdrawn code rows

- **Found by.** A model testing the operator's tools.
- **Symptom.** The recovered log lacked a publish that had deleted a code row. The member was `unreachable`, but answers had that row.
- **Cause.** A recovery suspends the manifests, and code rows are in the layouts.
- **Fix.** Queries and `GET /v1/peers/NAME` treat the code rows of a suspended snapshot as [unconfirmed](stale-answer-hides-missing-code-rows.md).
- **Test.** `WithdrawnCodeRowsTest.suspendedSnapshotLosesItsCodeRows`.
- **Script.** `recovery_returns_withdrawn_code_rows.py`.
- **Cost.** Until that member publishes, the members behind its code tables are `unreachable` too.
