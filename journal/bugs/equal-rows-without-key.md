# Equal rows without a key counted once

- **Found by:** a model testing the console on the demo.
- **Symptom:** console-3. Three equal rows in a table without a key gave a `complete` count of 1.
- **Cause:** Their record was the digest of their cells. Snapshots and code tables also kept such rows once.
- **Fix:** The second equal row has the id `DIGEST:2`, and so on; the first keeps its id. Equal rows are interchangeable, so each read numbers them as they arrive, across its probes (`ProbeRowNumbering`). The reference evaluator and code tables do the same.
  That needs cursors that return each row once. `RandomNetworkTest` (seed 937) showed that SQLite's `UNION ALL` of keys does not under `NOCASE`, so a read of all columns uses `IN`. `ProbeBatch` now drops repeats across statements, and an ordered sample numbers nothing. `ProbeBatchTest` and `RecordCursorTest` fail without these two changes.
  In a diff, the ordinal follows the packed cells (`RowNumberer`). That gives each row its own hash, and 170d5c1c ignores the extra bytes. The file format is unchanged.
- **Test:** `EqualRowsTest` (SQLite, PostgreSQL, MariaDB; MySQL was not installed), `SnapshotStoreTest.equalRowsWithoutAKeyStaySeparateRecordsInDiffsAndCopies`, and `answers.test.js`: "equal rows without a key are counted, listed and traced separately". `SnapshotStoreTest.idDependsOnRowsAndLayoutAlone` asserted that an added equal row keeps the id; that row is removed from it.
- **Script:** none. In a mixed cluster, the new owner opened the snapshot of 170d5c1c and published, and a mirror of 170d5c1c stored that; the count was 1 until the mirror was upgraded, then 3. `peerquery reference` gave the same ids and counts as the demo. The browser tests follow the reported steps; they fail on 170d5c1c, and pass now.
- **Cost:** A query with `COUNT` or a record function, and a trace, need up to 60 bytes for each keyless row that one scan reads. They go to a [temporary file](large-table-without-key.md). A publish or copy of a keyless table needs a second set of row hashes, in a temporary file. Neither was timed.
  A snapshot that 170d5c1c wrote lacks the further rows until the next publish. A member or mirror of 170d5c1c still counts them once. By the code, a copy that such a mirror writes from a snapshot with equal rows fails the receiver's id check.
