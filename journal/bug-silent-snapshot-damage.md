# Silent damage in a snapshot file is served until its next verification (open)

**Found by.** The model that added the file checksum.

**Symptom.** After bytes of the file changed without a new modification time, a `complete` answer had 'Better to Heyne' for
'Letter to Heyne' (the first queries of `cache_keeps_damaged_row.py`).

**Cause.** SQLite verifies no page, and the file's checksum needs a read of the whole file.

**Considered.** The bundled native library lacks SQLite's checksum VFS and exports only JNI symbols, so Java cannot register one.
The stored row hashes would not detect a damaged index, which drops rows. A fix needs a native build of our own, which was not
tried.

**Test.** `SnapshotStoreTest.subqueryReturnsNoRowOfASilentlyDamagedPage` is expected to fail.
