package org.peerquery.storage.snapshot;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import org.peerquery.proto.SnapshotProto;

/**
 * A copy of a snapshot's row hashes in an unlinked file. It holds no row, so it may outlast the
 * snapshot as the base of a diff. Used by one thread at a time.
 */
public final class RowHashFile implements AutoCloseable {
  private final SnapshotProto.SnapshotMetadata metadata;
  private final StoreConnection connection;

  /** {@code store} supplies the temporary file. */
  public RowHashFile(SnapshotStore store, Snapshot snapshot) throws IOException {
    metadata = snapshot.getMetadata();
    Path file = store.createTemporaryFile();
    try {
      copyHashes(snapshot, file);
      connection = StoreConnection.openForReading(file);
    } catch (SQLException e) {
      throw new IOException(
          "cannot copy the row hashes of " + snapshot.getFile() + ": " + e.getMessage(), e);
    } finally {
      Files.deleteIfExists(file);
    }
  }

  public long getSnapshotId() {
    return metadata.getSnapshotId();
  }

  @Override
  public void close() {
    connection.close();
  }

  SnapshotProto.SnapshotMetadata getMetadata() {
    return metadata;
  }

  RowHashTable openTable(int tableIndex) {
    return new RowHashTable(connection, tableIndex);
  }

  private static void copyHashes(Snapshot snapshot, Path file) throws IOException, SQLException {
    try (StoreConnection source = snapshot.openConnection();
        StoreConnection target = StoreConnection.openForWriting(file)) {
      for (int index = 0; index < snapshot.getMetadata().getTablesCount(); index++) {
        RowHashTable copy = new RowHashTable(target, index);
        copy.createTable();
        new RowHashTable(source, index).visitRows(copy::putHash);
        copy.flushBlock();
      }
      target.executeSql("COMMIT");
    }
  }
}
