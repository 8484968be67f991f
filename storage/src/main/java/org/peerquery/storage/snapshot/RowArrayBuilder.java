package org.peerquery.storage.snapshot;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.peerquery.model.DiskReserve;
import org.peerquery.model.IndexedSet;
import org.peerquery.model.Layout;
import org.peerquery.model.ValueType;
import org.peerquery.storage.bulk.MappedWords;
import org.peerquery.storage.connector.Cursor;
import org.peerquery.storage.operator.MemoryEstimates;

/** Builds one {@link RowArray} in one scan. A large one maps a file without a name. Used once. */
final class RowArrayBuilder {
  /** An array up to this size stays on the heap. */
  private static final int BUFFER_BYTES = 256 << 10;

  private final StoreConnection connection;
  private final Layout layout;
  private final RowArray.Key key;
  private final String table;
  private final long maxValueBytes;
  private final IndexedSet<Object> values = new IndexedSet<>();
  private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
  private long valueBytes;
  private long maxRowId;
  private int writtenByteCount;

  RowArrayBuilder(StoreConnection connection, Layout layout, RowArray.Key key, long maxValueBytes) {
    this.connection = connection;
    this.layout = layout;
    this.key = key;
    this.maxValueBytes = maxValueBytes;
    table = StoreSchema.formatTableName(key.tableIndex());
  }

  /** Throws if the file would use the {@link DiskReserve} of {@code directory}. */
  RowArray buildArray(Path directory) throws IOException, SQLException {
    maxRowId = connection.queryNumber("SELECT max(id) FROM " + table);
    long byteCount = Integer.BYTES * (maxRowId + 1);
    if (byteCount > MappedWords.MAX_BYTE_COUNT
        || (key.kind() == RowArray.Kind.RECORDS && hasRepeatedRecordKey())) {
      return RowArray.INAPPLICABLE;
    }
    if (byteCount <= BUFFER_BYTES) {
      if (!scanRows(() -> {})) {
        return RowArray.INAPPLICABLE;
      }
      IntBuffer codes = buffer.flip().asIntBuffer();
      return new RowArray(
          IntBuffer.allocate(codes.limit()).put(codes).flip(),
          null,
          codes.limit(),
          values.listElements(),
          valueBytes + byteCount);
    }
    if (MappedWords.countFileBytes(byteCount) > DiskReserve.countAvailableBytes(directory)) {
      throw new IOException(directory + " lacks the space for " + byteCount + " bytes");
    }
    try (FileChannel file =
        FileChannel.open(
            SnapshotStore.createTemporaryFile(directory), READ, WRITE, DELETE_ON_CLOSE)) {
      Flush flush =
          () -> {
            MappedWords.writeBytes(file, writtenByteCount, buffer.flip());
            writtenByteCount += buffer.limit();
            buffer.clear();
          };
      if (!scanRows(flush)) {
        return RowArray.INAPPLICABLE;
      }
      flush.flushBuffer();
      return new RowArray(
          null,
          new MappedWords(file, writtenByteCount),
          writtenByteCount / Integer.BYTES,
          values.listElements(),
          valueBytes);
    }
  }

  private interface Flush {
    void flushBuffer() throws IOException;
  }

  /** Returns false if a row has several codes, or the values are too many or seldom repeat. */
  private boolean scanRows(Flush flush) throws IOException, SQLException {
    buffer.putInt(0);
    long nextRowId = 1;
    try (Cursor rows = connection.openCursor(formatQuery())) {
      while (rows.advanceRow()) {
        long rowId = (Long) Objects.requireNonNull(rows.readValue(0));
        int code = readCode(rows);
        if (rowId < nextRowId || valueBytes > maxValueBytes || values.size() > maxRowId / 2) {
          return false;
        }
        for (; nextRowId <= rowId; nextRowId++) {
          if (!buffer.hasRemaining()) {
            flush.flushBuffer();
          }
          buffer.putInt(nextRowId == rowId ? code : 0);
        }
      }
    }
    return true;
  }

  private int readCode(Cursor rows) throws SQLException {
    return switch (key.kind()) {
      case RECORDS, PRESENCE -> 1;
      case REFERENCES -> Math.toIntExact((Long) Objects.requireNonNull(rows.readValue(1)));
      case CELLS -> {
        ValueType type = layout.tables().get(key.tableIndex()).columns().get(key.column()).type();
        Object value = StoredCells.decodeValue(Objects.requireNonNull(rows.readValue(1)), type);
        int previousCount = values.size();
        int index = values.addElement(value);
        valueBytes += index < previousCount ? 0 : MemoryEstimates.estimateValueBytes(value);
        yield index + 1;
      }
    };
  }

  /** Selects the id of each row whose code is not 0, in order, and what gives that code. */
  private String formatQuery() {
    String column = "r." + StoreSchema.formatColumnName(key.column());
    String source = table + " r NOT INDEXED";
    return switch (key.kind()) {
          case RECORDS -> "SELECT r.id FROM " + source;
          case PRESENCE -> "SELECT r.id FROM %s WHERE %s IS NOT NULL".formatted(source, column);
          case CELLS ->
              "SELECT r.id, %2$s FROM %1$s WHERE %2$s IS NOT NULL".formatted(source, column);
          case REFERENCES ->
              "SELECT r.id, p.id FROM %s CROSS JOIN %s p ON p.%s = %s"
                  .formatted(
                      source,
                      StoreSchema.formatTableName(key.referencedTableIndex()),
                      StoreSchema.formatColumnName(key.referencedColumn()),
                      column);
        }
        + " ORDER BY r.id";
  }

  private boolean hasRepeatedRecordKey() throws SQLException {
    List<String> columns =
        layout.tables().get(key.tableIndex()).getRecordKey().stream()
            .map(StoreSchema::formatColumnName)
            .toList();
    return !columns.isEmpty()
        && connection.queryNumber(
                "SELECT 1 FROM %s WHERE %s GROUP BY %s HAVING count(*) > 1 LIMIT 1"
                    .formatted(
                        table,
                        columns.stream()
                            .map(column -> column + " IS NOT NULL")
                            .collect(Collectors.joining(" AND ")),
                        String.join(", ", columns)))
            != 0;
  }
}
