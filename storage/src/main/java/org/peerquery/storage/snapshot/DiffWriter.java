package org.peerquery.storage.snapshot;

import com.google.protobuf.ByteString;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.peerquery.model.Layout;
import org.peerquery.proto.SnapshotProto;
import org.peerquery.wire.LayoutCodec;

/** Writes a {@link DiffFile}, table by table in the order of the layout. */
final class DiffWriter implements AutoCloseable {
  private static final int CHUNK_BYTES = 128 << 10;

  private final DataOutputStream output;
  private final SnapshotProto.DiffFooter.Builder footer = SnapshotProto.DiffFooter.newBuilder();
  private SnapshotProto.DiffChunk.Builder chunk = SnapshotProto.DiffChunk.newBuilder();
  private int chunkBytes;
  private long insertedCount;
  private long deletedCount;

  DiffWriter(Path file) throws IOException {
    this(Files.newOutputStream(file));
  }

  DiffWriter(OutputStream target) {
    output = new DataOutputStream(new BufferedOutputStream(target, 1 << 16));
  }

  void insertRow(ByteString packedRow) throws IOException {
    chunk.addInsertedRows(packedRow);
    insertedCount++;
    countBytes(packedRow.size() + RowHash.BYTES);
  }

  void deleteRow(RowHash hash) throws IOException {
    chunk.addDeletedHashes(hash.high()).addDeletedHashes(hash.low());
    deletedCount++;
    countBytes(RowHash.BYTES);
  }

  void finishTable() throws IOException {
    writeChunk();
    footer.addTables(
        SnapshotProto.DiffFooter.Table.newBuilder()
            .setInsertedCount(insertedCount)
            .setDeletedCount(deletedCount));
    insertedCount = 0;
    deletedCount = 0;
  }

  void writeFooter(
      long baseId, long snapshotId, Layout layout, boolean keepsEqualRows, int periodRevision)
      throws IOException {
    byte[] bytes =
        footer
            .setBaseId(baseId)
            .setKeepsEqualRows(keepsEqualRows)
            .setPeriodRevision(periodRevision)
            .setSnapshotId(snapshotId)
            .setLayout(LayoutCodec.encodeLayout(layout))
            .build()
            .toByteArray();
    output.write(bytes);
    output.writeInt(bytes.length);
  }

  @Override
  public void close() throws IOException {
    output.close();
  }

  private void countBytes(int byteCount) throws IOException {
    chunkBytes += byteCount;
    if (chunkBytes >= CHUNK_BYTES) {
      writeChunk();
    }
  }

  private void writeChunk() throws IOException {
    if (chunkBytes > 0) {
      byte[] bytes = chunk.setTableIndex(footer.getTablesCount()).build().toByteArray();
      output.writeInt(bytes.length);
      output.write(bytes);
      chunk = SnapshotProto.DiffChunk.newBuilder();
      chunkBytes = 0;
    }
  }
}
