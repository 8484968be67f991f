# Each query waited while a snapshot of 0.2.0 was verified

**Found by.** A model testing [page checksums](silent-snapshot-damage.md).

**Symptom.** After the upgrade of a member with a snapshot of 2.3 GB, every query that reached it took 4.2 s, and was then `partial`.
That lasted for the whole verification, about 30 s.

**Cause.** Each subquery waited up to 5 s for the verification, however long that had run.

**Fix.** The 5 s count from the start of the verification. Later subqueries fail at once.

**Test.** `SnapshotStoreTest.subqueryDoesNotWaitForALongVerification` failed before. So did `large_snapshot_upgrade.py`.

**Cost.** A subquery that arrives just before the end of a long verification fails instead of waiting for it.
