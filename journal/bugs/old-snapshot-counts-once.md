# A snapshot of 0.2.0 counted equal rows once after the upgrade

**Found by.** The model that fixed [equal rows](equal-rows-without-key.md).

**Symptom.** The count of two equal rows was a `complete` 1 until the next publish.

**Cause.** 0.2.0 dropped the further rows in the export. A table with one such row and a table with two give the same file, so no
reader can recover the number.

**Fix.** Diffs and files now say whether their export kept equal rows. Without that mark, a subquery fails that reads the records of a
table with a row without a key; all others are answered. The owner publishes at once. With `refresh: manual` it exports once, and commits
only if the result without its equal rows hashes to the old id, so no other change is published unasked. Otherwise its status asks for
`peer publish`.

**Test.** `SnapshotFaultClusterTest.upgradedOwnerAddsEqualRowsWithoutACommand` and `upgradedOwnerPublishesNoOtherChangeWithoutACommand`
failed before. `SnapshotStoreTest.recordsWithoutAKeyAreRefusedUntilAnExportCountsThem` is new.
`snapshots/old_snapshot_counts_equal_rows_once.py` failed before, and passes now, also with `--changed` and `--refresh`.

**Cost.** Until that publish, counts, record functions and traces on such tables are `partial`, even if no two rows are equal. The same
holds for a copy that came through a member of 0.2.0. With `refresh: manual`, each start until then reads the database once.
