# An SQLite member missed a checkpoint, and a change of encoding

- **Found by.** A model testing live members.
- **Symptom.** A query missed an earlier commit if a checkpoint ran between two system calls. After the file was replaced by one in UTF-16, ranges of text missed rows.
- **Cause.** The watch saw the database before the checkpoint, and the log after it. The schema's hash omitted the encoding.
- **Fix.** Without a log, the database's status is read a second time. The hash includes the encoding.
- **Test.** `WalVersionTest.checkpointDuringACheckHidesNoCommit` and `CatalogTest.fileInAnotherEncodingIsDescribedAgain` fail without the fix.
- **Script.** `sqlite_checkpoint_hides_commit.py`, `sqlite_replaced_file_keeps_encoding.py` exit with 1 before the fix, and with 0 after it.
- **Cost.** One more system call for each check of a file without a log. Not timed.
