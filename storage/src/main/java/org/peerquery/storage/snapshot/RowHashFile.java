package org.peerquery.storage.snapshot;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.function.Predicate;
import org.peerquery.proto.SnapshotProto;

/**
 * A copy of a snapshot's row hashes in an unlinked file. It holds no row, so it may outlast the
 * snapshot as the base of a diff. Used by one thread at a time.
 */
public final class RowHashFile extends DiffBase implements AutoCloseable {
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

  @Override
  SnapshotProto.SnapshotMetadata getMetadata() {
    return metadata;
  }

  @Override
  void loadRowHashes(int tableIndex, Predicate<RowHash> filter, RowHashSet hashes)
      throws IOException {
    try {
      new RowHashTable(connection, tableIndex).loadHashes(filter, hashes);
    } catch (SQLException e) {
      throw new IOException("cannot read the copied row hashes: " + e.getMessage(), e);
    }
  }

  private static void copyHashes(Snapshot snapshot, Path file) throws IOException, SQLException {
    try (StoreConnection source = snapshot.openConnection();
        StoreConnection target = StoreConnection.openForWriting(file)) {
      for (int index = 0; index < snapshot.getMetadata().getTablesCount(); index++) {
        RowHashTable copy = new RowHashTable(target, index);
        copy.createTable();
        new RowHashTable(source, index)
            .visitRows(
                (rowId, hash) -> {
                  copy.putHash(rowId, hash);
                  return false;
                });
        copy.flushBlock();
      }
      target.executeSql("COMMIT");
    }
  }
}
