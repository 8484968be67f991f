# Large edits grew the log until no voter could start

- **Found by.** A model testing the core.
- **Symptom.** 105 edits of a 1.9 MB layout made a log of 197 MB, and each voter ended with `OutOfMemoryError` at its start.
- **Cause.** The log was compacted every 128 entries, whatever their size, and is held decoded.
- **Fix.** A voter also takes a snapshot after 8 MiB of entries. While it reads a log, it folds committed entries beyond that size into the snapshot, for the logs of 0.2.0.
- **Test.** `MappingChangeTest.logOfLargeEntriesIsCompactedBySize`, `LogStoreTest.foldsLargeCommittedEntriesIntoTheSnapshotWhileReading`.
- **Script.** `core/log_of_layout_changes_stops_voters.py` exits with 0, also with `--control`. Three voters also started on logs of 197 MB that 0.2.0 had written.
- **Cost.** More snapshots under large edits.
