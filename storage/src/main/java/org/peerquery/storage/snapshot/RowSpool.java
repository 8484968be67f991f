package org.peerquery.storage.snapshot;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.sql.SQLException;
import org.peerquery.storage.bulk.SpillFile;

/** Packed rows in a temporary file, and their hashes in another. Used by one thread. */
final class RowSpool implements AutoCloseable {
  private static final int BATCH_SIZE = 512;

  interface HashVisitor {
    /** {@code index} counts the rows from 0. */
    void visitHash(int index, long high, long low) throws IOException;
  }

  interface RowVisitor {
    void visitRow(int index, ByteString packedRow, boolean lacksKey)
        throws IOException, SQLException;
  }

  private final SpillFile rows;
  private final SpillFile hashes;
  private final ByteBuffer hashBytes =
      ByteBuffer.allocate(BATCH_SIZE * RowHash.BYTES).order(ByteOrder.nativeOrder());
  private final long[] batch = new long[2 * BATCH_SIZE];
  private int rowCount;

  RowSpool(Path directory) {
    rows = new SpillFile(directory);
    hashes = new SpillFile(directory);
  }

  int getRowCount() {
    return rowCount;
  }

  /** No row may be added after a visit. */
  void addRow(byte[] packedRow, RowHash hash, boolean lacksKey) throws IOException {
    rows.writeVarint(2L * packedRow.length + (lacksKey ? 1 : 0));
    rows.writeBytes(packedRow, 0, packedRow.length);
    batch[2 * (rowCount % BATCH_SIZE)] = hash.high();
    batch[2 * (rowCount % BATCH_SIZE) + 1] = hash.low();
    rowCount = Math.incrementExact(rowCount);
    if (rowCount % BATCH_SIZE == 0) {
      hashBytes.asLongBuffer().put(batch);
      hashes.writeBytes(hashBytes.array(), 0, hashBytes.capacity());
    }
  }

  void visitHashes(HashVisitor visitor) throws IOException {
    SpillFile.Reader reader = hashes.openReader();
    long[] read = new long[batch.length];
    for (int start = 0; start < rowCount; start += BATCH_SIZE) {
      int count = Math.min(BATCH_SIZE, rowCount - start);
      if (count == BATCH_SIZE) {
        reader.readBytes(hashBytes.array(), hashBytes.capacity());
        hashBytes.asLongBuffer().get(read);
      } else {
        read = batch;
      }
      for (int index = 0; index < count; index++) {
        visitor.visitHash(start + index, read[2 * index], read[2 * index + 1]);
      }
    }
  }

  void visitRows(RowVisitor visitor) throws IOException, SQLException {
    SpillFile.Reader reader = rows.openReader();
    for (int index = 0; index < rowCount; index++) {
      long header = reader.readVarint();
      byte[] bytes = new byte[(int) (header >> 1)];
      reader.readBytes(bytes, bytes.length);
      visitor.visitRow(index, UnsafeByteOperations.unsafeWrap(bytes), (header & 1) != 0);
    }
  }

  @Override
  public void close() throws IOException {
    try (rows) {
      hashes.close();
    }
  }
}
