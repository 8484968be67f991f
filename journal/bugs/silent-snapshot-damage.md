# Silent damage in a snapshot file reached answers

**Found by.** The model that added the file checksum.

**Symptom.** After bytes of the file changed without a new modification time, a `complete` answer had 'Better to Heyne' for
'Letter to Heyne', at the owner and at its mirror.

**Cause.** SQLite verifies no page, and the file's checksum needed a read of the whole file.

**Fix.** A trailer after the last page holds each page's CRC-32C (`PageChecksums`), and replaces the checksum in the header. Snapshots
are read through an SQLite VFS written in Java (`ChecksumVfs`), which fails the read of a damaged page. The query then asks another
copy, and the file is discarded and fetched again. The driver's library exports no `sqlite3_vfs_register`, so the VFS finds the default
one through the first field of a connection, which is not public API. It checks that structure's version and name, and each snapshot
test uses it, so a driver update that changes this fails the tests.

A file of 0.2.0 has no trailer. It answers only after `PRAGMA integrity_check` has passed and its rows hash to its id, and then gets one.
The earlier check of such files never ran, since `pragma_quick_check(1)` takes its argument for a table name.

**Not covered.** The Bloom filters and word indexes of such a file have [their own check](damaged-search-index-hides-rows.md). If the disk has no room for the trailer, the verified file is read without one.

**Test.** `SnapshotStoreTest.subqueryReturnsNoRowOfASilentlyDamagedPage` was expected to fail, and now also asserts the failure's reason.
`damageInAnyPageFailsASubqueryOrLeavesItsRowsUnchanged` and `subqueryReturnsNoRowOfADamagedFileOfRevision0` are new.
`snapshots/damaged_page_reaches_answer.py` failed before the fix and passes now.

**Cost.** 0.1% of the file's size. A scan of a million rows took 0.72 to 0.98 s, against 0.75 to 0.88 s on 0.2.0, in six warm runs on a
loaded machine. A copy of 0.2.0 answers nothing during its one verification: with a file of 248 MB, the first answer came 9.7 s after the
start (`snapshots/time_verification.py`), and with one of 2.3 GB about 30 s after it.
