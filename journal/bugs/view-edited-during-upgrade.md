# An edited view stayed published after the upgrade

**Found by.** A model testing the core, and one testing the operator's tools.

**Symptom.** With `refresh: manual`, a snapshot of 0.2.0 and any edit of `peer.yaml` before the first start of this release, a filter
that was added to a view hid no row.

**Cause.** 0.2.0 recorded only a hash of the whole file. Unknown views counted as unedited.

**Fix.** If the views are unknown and that hash has changed, each view counts as edited, and is withdrawn.

A later fix covers [a deleted view](deleted-view-stays-after-upgrade.md) under `tables: all`.

**Test.** `SnapshotFaultClusterTest.viewThatIsEditedDuringTheUpgradeIsWithdrawn` failed before.
`edited_view_stays_published_after_upgrade.py` and `upgrade_keeps_rows_of_edited_view.py` pass now.

**Cost.** Such a member needs `peer publish` to bring back its unedited views too.
