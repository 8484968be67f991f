# A mirror served a removed table while the owner could not store its snapshot

**Found by.** A model retesting the snapshot fixes.

**Symptom.** The owner's `snapshots/` linked to an unmounted disk. A table that was removed from `peer.yaml` stayed readable at
the mirror.

**Cause.** The withdrawal read the layout from the owner's file.

**Fix.** If the disk fails a fetch, the owner reads its saved layout, and withdraws the whole snapshot if a table was removed. An
owner that cannot reach a mirror still waits for the fetch.

**Test.** `PublishClusterTest.ownerThatCannotStoreItsSnapshotWithdrawsARemovedTable` failed before.
`mirror_serves_table_that_owner_cannot_copy.py` exited with 1 before the fix and with 0 after it, also with
`--control`.

**Cost.** Such a member is unreached until it publishes.
