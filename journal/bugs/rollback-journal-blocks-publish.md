# A writer with a rollback journal kept a publish from ending

- **Found by:** a model reading the manual, which named it as a limit.
- **How it showed:** 503 "writers interrupted the export 6 times", if an SQLite file was often written and its export took over 2 s.
- **Cause:** A commit invalidates a read without a lock, and a read with a lock yields to a writer after 2 s. Each attempt held the lock for the whole export, with the pauses of `busy_percent`.
- **Fix:** From the fourth attempt, the export holds the lock only to copy the file's bytes, and then reads the copy (`Session.detachSnapshot`). If the copy cannot be written, it keeps the lock as before.
- **Test:** `SnapshotStoreTest.slowExportEndsBesideAWriterWithARollbackJournal` failed before.
- **Script:** `snapshots/rollback_journal_writer_blocks_publish.py` exits with 1 on 0.2.0, and with 0 now. Of ten commits a second, three waited over 2 s before; now one does, and the others at most 0.02 s.
- **Cost:** Disk space for the whole file, with its unpublished tables, in `snapshots/` during such an export. After a crash, the next start deletes it.

The copy also yields after 2 s, so a file that takes longer to copy still fails. A rollback journal leaves no record of the pages that a commit
has changed, so one committed state needs one pass over the file without a commit. Blocking the writers for longer would fail their transactions.

`SnapshotStoreTest.slowExportEndsBesideAWriterWithoutRoomForACopy` is expected to fail. Following the writers' journals was considered, and not built:
they omit reused free pages, a second commit can end between two locks, and `journal_mode = MEMORY` writes none.
