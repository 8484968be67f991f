# A mirror never caught up under frequent refreshes

**Found by.** A model testing snapshots and mirrors.

**Symptom.** A mirror that had missed two refreshes built one whole copy after another, each outdated when it was done.

**Cause.** The owner had a diff only from the preceding snapshot, and the mirror refused each staging while it fetched.

**Fix.** Keeping a chain of diffs would keep withdrawn rows. Instead the source keeps the row hashes of the snapshot that it last
sent to a lagging mirror (`SentSnapshots`), and computes the diff from them to its current one. A staging waits for a running
diff.

**Test.** `MirrorServiceTest.wholeCopyIsTheBaseOfADiffAfterSeveralPublishes` failed before.
`SnapshotStoreTest.rowHashesOfADeletedSnapshotGiveTheDiffFromIt` checks the rows.
`snapshots/mirror_never_catches_up_under_refreshes.py` exited with 0 after the fix, with and without `--control`.

**Cost.** 16 bytes of temporary disk space for each row at the source, for 5 minutes plus 5 s for each MB of the snapshot.
`Transfer` has one more field.
