# An SQLite log stayed behind after a checkpoint during a read

- **Found by:** the model that wrote the feature, as a known gap; a model testing the connectors reproduced it.
- **How it showed:** A later copy of the file lacked the last commit.
- **Cause:** A checkpoint could not be told from a copy over the file, to which the log must not be applied.
- **Fix:** It is told by the checkpoint position in the WAL index, or by a log that was written after the file. **Still open:** SQLite applies no log while any reader holds a lock. So a copy during that read lacks the commits, and a peer without write access cannot apply them afterwards. [Reading SQLite without a trace](../sqlite-presence.md) has the rejected ways to read a log without a lock.
- **Test:** `SqlitePresenceTest.logIsAppliedAfterACheckpointDuringTheRead`; `copyDuringALockedReadHasTheLastCommit` is expected to fail.
- **Script:** `connectors/known_k19_sqlite_log_stays_behind.py` exits with 0, with and without `--control`.
- **Cost:** None.

## Why the copy during a read cannot be fixed

For the copy to be current, the application's close must overwrite the pages that the peer is still reading. SQLite tells no other process
before it does, so the peer cannot save them first, and must discard its read. That is what its reads without a lock do. It takes a lock only
where they cannot finish: a publish or a scan that lasts longer than the gap between two commits would start again forever. Only a private copy
of the file would serve both, and making one is again such a read.
