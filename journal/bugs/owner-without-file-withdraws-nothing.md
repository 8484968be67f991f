# An owner without its file withdrew no removed table while its mirrors were down

**Found by.** A model that read the [withdrawal](removed-table-stays-in-snapshot.md).

**Symptom.** The owner started without its snapshot and without a table in `peer.yaml`, and stopped again. Its mirror then returned, and
served that table's rows.

**Cause.** The withdrawal took the layout from the file, or from the registry only after a disk error.

**Fix.** It reads the saved layout whenever the file is missing, and commits the same snapshot with the remaining tables. Mirrors keep
what may be the only copy, but fail each subquery for that layout. Once the owner has the file, it completes the withdrawal.

**Test.** `SnapshotFaultClusterTest.ownerWithoutItsFileWithdrawsATableWhileItsMirrorIsDown` failed before.
`snapshots/owner_without_file_withdraws_nothing.py` failed before, and passes now.

**Cost.** Until the owner has fetched the file, its other tables are `layout_changed` too, and mirrors keep the removed rows on disk.
