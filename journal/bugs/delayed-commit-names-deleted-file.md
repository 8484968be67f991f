# The delayed commit of the first of three attempts named a deleted file

**Found by.** A model that read the limit on uncommitted snapshots.

**Symptom.** While the voters' syncs stalled, a publish had an unknown outcome and two more failed. The first then committed, and the
member was unreached.

**Cause.** The third attempt deleted the first one's file, although its commit was undecided.

**Fix.** Before such an attempt, the owner commits its current snapshot again, which rules out the earlier commits. If that fails, so does
the publish, without an export.

**Not covered.** A member without a current snapshot has none to commit again. It [repeats its first publish](first-publish-names-deleted-file.md) instead.

**Test.** `PublisherTest.delayedCommitOfTheFirstOfThreeAttemptsFindsItsFile` failed before.
`snapshots/delayed_commit_names_deleted_file.py` failed before, and passes now.

**Cost.** One more data version after two failed commits.

**Other leads.** A full tmpfs at the owner and at a mirror lost nothing (`snapshots/full_tmpfs_at_owner_and_mirror.py`, and now
`SnapshotFaultClusterTest.fullDiskAtTheOwnerOrTheMirrorLosesNoSnapshot`). A MariaDB row of 168 MB failed the publish of a peer with 128 MB of
heap with 503, without an `OutOfMemoryError` (`snapshots/mariadb_wide_row_ends_peer.py`).
