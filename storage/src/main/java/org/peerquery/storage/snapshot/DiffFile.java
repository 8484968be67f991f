package org.peerquery.storage.snapshot;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.BitSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Layout;
import org.peerquery.model.MemoryBudget;
import org.peerquery.model.PeerQueryException;
import org.peerquery.proto.SnapshotProto;
import org.peerquery.wire.LayoutCodec;
import org.peerquery.wire.Messages;

/**
 * Reads the rows that turn one snapshot into another; snapshot.proto has the format. A diff without
 * a base holds all rows. A damaged file gives {@code MALFORMED_MESSAGE}.
 */
public final class DiffFile implements AutoCloseable {
  public static final long NO_BASE = 0;

  /** A chunk has at least one whole row. */
  private static final long MAX_MESSAGE_BYTES = MemoryBudget.STORED_ROW.getBytes();

  private final RandomAccessFile file;
  private final SnapshotProto.DiffFooter footer;
  private final Layout layout;
  private final long footerOffset;
  private final NavigableMap<Integer, Long> tableOffsets = new TreeMap<>(Map.of(0, 0L));

  public DiffFile(Path path) throws IOException {
    file = new RandomAccessFile(path.toFile(), "r");
    try {
      long lengthOffset = file.length() - Integer.BYTES;
      if (lengthOffset < 0) {
        throw Messages.createError("the diff has no footer");
      }
      file.seek(lengthOffset);
      int length = readLength(lengthOffset);
      footerOffset = lengthOffset - length;
      file.seek(footerOffset);
      footer = Messages.parseMessage(SnapshotProto.DiffFooter.parser(), readBytes(length));
      layout = LayoutCodec.decodeLayout(footer.getLayout());
      if (layout.tables().size() != footer.getTablesCount()) {
        throw Messages.createError("the table counts of the diff and of its layout differ");
      }
      file.seek(0);
    } catch (IOException | RuntimeException e) {
      file.close();
      throw e;
    }
  }

  /** Returns the id of the snapshot that this diff applies to, or {@link #NO_BASE}. */
  public long getBaseId() {
    return footer.getBaseId();
  }

  public long getSnapshotId() {
    return footer.getSnapshotId();
  }

  public Layout getLayout() {
    return layout;
  }

  /** See {@code SnapshotMetadata.keeps_equal_rows}. */
  boolean keepsEqualRows() {
    return footer.getKeepsEqualRows();
  }

  /** See {@code SnapshotMetadata.period_revision}. */
  int getPeriodRevision() {
    return footer.getPeriodRevision();
  }

  SnapshotProto.DiffFooter.Table getCounts(int tableIndex) {
    return footer.getTables(tableIndex);
  }

  /** Returns the number of inserted and deleted rows. */
  long countChanges(int tableIndex) {
    return getCounts(tableIndex).getInsertedCount() + getCounts(tableIndex).getDeletedCount();
  }

  /** Has {@link #readChunk} continue with the first chunk of the table. */
  void seekTable(int tableIndex) throws IOException {
    Map.Entry<Integer, Long> known = Objects.requireNonNull(tableOffsets.floorEntry(tableIndex));
    file.seek(known.getValue());
    for (int index = known.getKey(); index < tableIndex; ) {
      if (readChunk(index) == null) {
        index++;
      }
    }
  }

  /** Returns null once the table has no more chunks, and is then at the next table. */
  SnapshotProto.@Nullable DiffChunk readChunk(int tableIndex) throws IOException {
    long offset = file.getFilePointer();
    if (offset < footerOffset) {
      int length = readLength(footerOffset - offset - Integer.BYTES);
      SnapshotProto.DiffChunk chunk =
          Messages.parseMessage(SnapshotProto.DiffChunk.parser(), readBytes(length));
      if (chunk.getTableIndex() == tableIndex) {
        return chunk;
      }
      file.seek(offset);
    }
    tableOffsets.put(tableIndex + 1, offset);
    return null;
  }

  /**
   * Returns the ids of the rows in {@code baseHashes} that the diff deletes. It reads those once
   * for each {@code maxHashCount} deleted rows, and {@code directory} receives temporary files.
   */
  BitSet findDeletedRows(int tableIndex, RowHashTable baseHashes, Path directory, long maxHashCount)
      throws IOException, SQLException {
    BitSet rowIds = new BitSet();
    if (getCounts(tableIndex).getDeletedCount() == 0) {
      return rowIds;
    }
    seekTable(tableIndex);
    for (SnapshotProto.DiffChunk chunk = readChunk(tableIndex); chunk != null; ) {
      try (RowHashSet deleted = new RowHashSet(directory, 0)) {
        for (; chunk != null && deleted.getSize() < maxHashCount; chunk = readChunk(tableIndex)) {
          for (int index = 1; index < chunk.getDeletedHashesCount(); index += 2) {
            deleted.addHash(
                new RowHash(chunk.getDeletedHashes(index - 1), chunk.getDeletedHashes(index)));
          }
        }
        baseHashes.visitRows(
            (rowId, hash) -> {
              if (deleted.containsHash(hash)) {
                rowIds.set(rowId);
              }
            });
      }
    }
    return rowIds;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private int readLength(long remainingBytes) throws IOException {
    int length = remainingBytes < 0 ? -1 : file.readInt();
    if (length < 0 || length > remainingBytes) {
      throw Messages.createError("the diff is truncated or damaged");
    }
    if (length > MAX_MESSAGE_BYTES) {
      throw new PeerQueryException(
          ErrorCode.TOO_LARGE,
          "a row of about %d bytes exceeds an eighth of the heap; publish a view without it, or raise -Xmx"
              .formatted(length));
    }
    return length;
  }

  private byte[] readBytes(int length) throws IOException {
    byte[] bytes = new byte[length];
    file.readFully(bytes);
    return bytes;
  }
}
