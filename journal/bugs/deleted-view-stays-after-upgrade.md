# A view that was deleted during the upgrade stayed published

**Found by.** The model that fixed [edited views](view-edited-during-upgrade.md). A model testing that fix showed it on real processes.

**Symptom.** With `tables: all`, `refresh: manual` and a snapshot of 0.2.0, a view that was deleted from `peer.yaml` before the first start of
this release stayed readable.

**Cause.** 0.2.0 recorded no views of an export, so the name passed for that of a stored table.

**Fix.** `accepted-layout.json` of 0.2.0 says which names were views. Those that `peer.yaml` lacks are withdrawn, also while the database is down.
Its SQL cannot spare the unedited views, since it is that of the last start, not of the last export.

The file keeps a view's SQL when a stored table takes its name. If the file is lost, a table that the database's current layout lacks is withdrawn too.

**Not covered.** If that file is lost, the view stays until the next publish while the database is down or has a table of its name.
Nothing else of 0.2.0 records that the name was a view's, and withdrawing every table of such a member would cost more than it protects.
`deletedViewIsWithdrawnWithoutItsRecordIfATableHasItsName` is expected to fail.

**Test.** `SnapshotFaultClusterTest.viewThatIsDeletedDuringTheUpgradeIsWithdrawn` failed before. So did `deleted_view_stays_after_upgrade.py`.
`deletedViewIsWithdrawnWithoutARecordOfItsSql` covers the lost file and the stored table.

**Cost.** None known.
