# Damage in a snapshot file was copied into later publishes

**Found by.** A model testing snapshots and mirrors.

**Symptom.** After one byte of the file was changed, three acknowledged publishes still served a row that the database never had.

**Cause.** A refresh copied its base, and derived the new id from the base's stored digests. Nothing read the copied rows, and a
publish of unchanged rows reused the file.

**Fix.** Each file has a CRC-32C in its SQLite header. It is verified before an export, on the copy of a base, and when a publish
reuses a file, at mirrors too. It is also verified in the background after a start, a failed read, a whole transfer or a new
modification time. A file that fails is deleted, and then fetched from a mirror or published again. A file of 170d5c1c has no
checksum, so it is never a base, and is only checked for its structure, after a failed read.

**Test.** `SnapshotStoreTest.exportCopiesNoDamageFromItsBase`, `diffIsNotAppliedToADamagedBase` and
`exportReplacesAFileOfRevision0` failed before. `snapshots/damaged_snapshot_survives_publishes.py` exited with 0 after the fix,
with and without `--control`.

**Cost.** A refresh reads the file up to three more times, and an unchanged one once; that was not timed. The first publish after
the upgrade builds the file from all rows, and mirrors fetch all rows. A damaged file no longer serves its intact tables. Queries
do not verify pages, so silent damage can be read until the next verification.
