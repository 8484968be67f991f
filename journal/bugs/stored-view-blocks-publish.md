# A stored MariaDB view failed each publish under writes

- **Found by:** a model testing snapshots.
- **How it showed:** 503 "writers interrupted the export 6 times", with only InnoDB tables.
- **Cause:** The export read all tables again after its transaction, so any commit invalidated it.
- **Fix:** The statement that takes the transaction's snapshot also sums the tables that may lack transactions. Their scans must have those checksums. A live subquery does not know its reads in advance, and needed [another fix](stored-view-join-fails-under-writes.md).
- **Test:** `ServerExportTest.storedViewIsExportedWhileItsTableIsWritten`.
- **Script:** `snapshots/mariadb_stored_view_blocks_publish.py` exits with 0, with and without `--control`.
- **Cost:** None.
