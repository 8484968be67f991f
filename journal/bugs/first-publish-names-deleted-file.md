# The delayed commit of a first publish left its member unreached

- **Found by:** a model testing the snapshot fixes, from a lead of [the earlier fix](delayed-commit-names-deleted-file.md).
- **How it showed:** A live member switched to snapshots with `refresh: manual` while the voters' syncs stalled. Its first attempt had an unknown outcome, and three more failed. The first then committed, and the member stayed `unreachable`.
- **Cause:** The third attempt deletes the first one's file. A member without a current snapshot cannot rule out that commit by committing its snapshot again. Once a manifest had a snapshot, the first publish counted as done.
- **Fix:** A process that may have deleted such a file repeats the first publish until it holds the snapshot that is in force. Committing a live manifest as a fence was rejected, since it would serve the database of a member that was never live.
- **Not covered:** The member is unreached until that publish commits. After a restart in between it is `snapshot_missing`, and needs `peer publish` if the refresh is manual.
- **Test:** `PublisherTest.firstPublishIsRepeatedIfItsDelayedCommitNamesADeletedFile` failed before.
- **Script:** `first_publish_names_deleted_file.py`.
- **Cost:** One more data version.
