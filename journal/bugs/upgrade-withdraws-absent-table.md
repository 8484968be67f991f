# The upgrade withdrew a stored table that the database lacked for a moment

- **Found by:** a model testing the fix for [deleted views](deleted-view-stays-after-upgrade.md), which caused it.
- **How it showed:** A member with `refresh: manual` upgraded from 0.2.0 and added `full_name` to `peer.yaml`, while one table was renamed for a reload. That table left its snapshot, and stayed out after the reload.
- **Cause:** After any edit of `peer.yaml`, each exported table that the database lacked counted as a deleted view.
- **Fix:** That guess is made only by a process that started without `accepted-layout.json`. Otherwise that file says which names were views.
- **Not covered:** If the file is lost and that process ends before the withdrawal, a deleted view stays until the next publish.
- **Test:** `SnapshotFaultClusterTest.storedTableThatIsAbsentDuringTheUpgradeStaysPublished` failed before.
- **Script:** `upgrade_withdraws_absent_table.py`.
- **Cost:** None known.
