# `chmod`, `chown`, a hard link or a crash counted as a restore, and two restores did not

- **Found by.** A model testing the registry.
- **Symptom.** After `chmod -R`, `chown -R` or `cp -al` on a state directory, a network of one member got 503, and three of five voters did not resume. A sole voter's personal tokens got 503 while any member was down.
  A crash between the writes of a file and of its [`FileStamp`](old-disk-after-resume.md) had the same effect. In the other direction, a sole voter that was restored from only the files that the manual lists accepted a revoked token,
  and a founder's first backup served its old graph if it was restored at a new address.
- **Cause.** The stamp held the status change time, which any change of metadata renews, and was written after its file. That of the tokens lay beside their file, and a missing stamp shows no restore.
  A new address is stored in `registry/members` before the voter checks that file, which renewed its stamp.
- **Fix.** The stamp also holds the inodes and creation times of the file and its directory, and the file's modification time. A rename keeps those, so the stamp is written first, for the old and the new file.
  The tokens have a stamp in `registry/` too, which comes with each backup of the log. A restored member file keeps its stamp until `peer resume`.
- **Limits.** A file system without creation times still has only the status change time. Like the revert of a file system, a return to the original directory after running on its copy shows nothing.
  Nor do hard links to the original files that are forced into the original directory.
- **Tests.** `FileStampTest`, `PersonalTokensTest.copyOfOnlyTheTokenFileAndTheRegistryCountsAsRestored` and `RestoredDiskTest.restoredFounderWaitsAlthoughItHasRewrittenItsMemberFile`.
- **Scripts.** `metadata_change_counts_as_restore.py`, `crash_before_stamp_counts_as_restore.py`, `backup_of_listed_files_revives_token.py` and `restored_founder_at_new_port_serves_first_graph.py`.
- **Cost.** One more rename for each stamped write, and one more small file for each change of the tokens.
