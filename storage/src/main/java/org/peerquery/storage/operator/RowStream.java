package org.peerquery.storage.operator;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Row;
import org.peerquery.storage.connector.Cursor;
import org.peerquery.storage.connector.Probe;

/**
 * The converted rows of a list of probes, indexed by table column. A row can occur more than once.
 */
final class RowStream implements AutoCloseable {
  static final int READ_AHEAD_BYTES = 64 << 10;
  private static final int MAX_BATCH_BYTES = 1 << 20;

  interface RowLimit {
    boolean allowsRowCount(long rowCount) throws SQLException;
  }

  /** Null if there is no probe. */
  private final @Nullable TableReader reader;

  private final int tableIndex;
  private final @Nullable AccessPath path;
  private final Iterator<Probe> probes;
  private final ProbeRowNumbering numbering;
  private List<Row> bufferedRows;
  private int bufferIndex;
  private @Nullable Cursor cursor;
  private @Nullable RowLimit rowLimit;
  private long fetchedCount;

  private RowStream(
      @Nullable TableReader reader,
      int tableIndex,
      @Nullable AccessPath path,
      Iterator<Probe> probes,
      int overlappingProbeCount,
      List<Row> bufferedRows) {
    this.reader = reader;
    this.tableIndex = tableIndex;
    this.path = path;
    this.probes = probes;
    this.numbering = new ProbeRowNumbering(overlappingProbeCount);
    this.bufferedRows = bufferedRows;
  }

  static RowStream ofRows(List<Row> rows) {
    return new RowStream(null, 0, null, Collections.emptyIterator(), 0, rows);
  }

  static RowStream ofProbes(
      TableReader reader, int tableIndex, @Nullable AccessPath path, List<Probe> probes) {
    return new RowStream(reader, tableIndex, path, probes.iterator(), probes.size(), List.of());
  }

  static RowStream ofRowIds(TableReader reader, int tableIndex, Iterator<Probe> probes) {
    return new RowStream(reader, tableIndex, null, probes, 1, List.of());
  }

  /** Buffers the first rows, and returns whether they are all. Closes the stream if it fails. */
  boolean readAhead(int maxBytes) throws SQLException {
    try {
      long bytes = 0;
      for (Row row = fetchRow(); row != null; row = fetchRow()) {
        if (bytes == 0) {
          bufferedRows = new ArrayList<>();
        }
        bufferedRows.add(row);
        bytes += MemoryEstimates.estimateBytes(row);
        if (bytes >= maxBytes) {
          break;
        }
      }
      return isFullyBuffered();
    } catch (SQLException | RuntimeException e) {
      close();
      throw e;
    }
  }

  /** Adds {@code rows} to a stream that has not been read from. */
  void addBufferedRows(List<Row> rows) {
    if (!rows.isEmpty()) {
      bufferedRows = new ArrayList<>(bufferedRows);
      bufferedRows.addAll(rows);
    }
  }

  /** Ends the stream early, once {@code limit} rejects the number of rows that SQL has returned. */
  void limitRows(RowLimit limit) {
    rowLimit = limit;
  }

  boolean isFullyBuffered() {
    return cursor == null && !probes.hasNext();
  }

  List<Row> getBufferedRows() {
    return bufferedRows;
  }

  @Nullable Row readRow() throws SQLException {
    return bufferIndex < bufferedRows.size() ? bufferedRows.get(bufferIndex++) : fetchRow();
  }

  /**
   * Reads up to {@code maxCount} rows, and stops after the one with which they reach {@link
   * #MAX_BATCH_BYTES}. Returns none at the end.
   */
  List<Row> readBatch(int maxCount) throws SQLException {
    List<Row> batch = new ArrayList<>();
    for (long bytes = 0; batch.size() < maxCount && bytes < MAX_BATCH_BYTES; ) {
      Row row = readRow();
      if (row == null) {
        break;
      }
      batch.add(row);
      bytes += MemoryEstimates.estimateBytes(row);
    }
    return batch;
  }

  @Override
  public void close() throws SQLException {
    try (numbering) {
      closeCursor();
    }
  }

  private void closeCursor() throws SQLException {
    Cursor closing = cursor;
    cursor = null;
    if (closing != null) {
      closing.close();
    }
  }

  private @Nullable Row fetchRow() throws SQLException {
    while (!isFullyBuffered()) {
      TableReader database = Objects.requireNonNull(reader);
      if (cursor == null) {
        cursor = database.openCursor(tableIndex, probes.next(), numbering);
      }
      Cursor current = cursor;
      while (current.advanceRow()) {
        if (rowLimit != null && !rowLimit.allowsRowCount(++fetchedCount)) {
          return null;
        }
        Row row = database.readRow(current, tableIndex, path);
        if (row != null) {
          return row;
        }
      }
      closeCursor();
    }
    return null;
  }
}
