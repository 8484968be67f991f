package org.peerquery.storage.summary;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Row;
import org.peerquery.record.TableChanges;
import org.peerquery.storage.catalog.PublishedTable;
import org.peerquery.storage.catalog.TableScan;
import org.peerquery.storage.connector.Cursor;
import org.peerquery.storage.connector.Probe;
import org.peerquery.storage.connector.Session;
import org.peerquery.storage.scheduler.WorkBudget;

/**
 * A hash of each stored row of one SQLite table, by which a later scan finds the changed rows, and
 * the {@linkplain TableChanges#hashCell hashes of its cells}, which describe it once it is deleted.
 * Not thread-safe.
 */
final class TableDigest {
  /** Random, so that no row can be chosen to collide with another. */
  private static final long SEED = ThreadLocalRandom.current().nextLong();

  /** A row's hash, and its entries in the index of a scan. */
  private static final int BYTES_PER_ROW = Long.BYTES + 2 * Integer.BYTES;

  private static final int CELLS_PER_WORK_UNIT = 4;

  private final PublishedTable table;
  private final int columnCount;
  private long[] rowHashes = new long[0];
  private char[] cellHashes = new char[0];
  private int rowCount;

  TableDigest(PublishedTable table) {
    this.table = table;
    this.columnCount = table.columns().size();
  }

  long getByteCount() {
    return (long) rowCount * (BYTES_PER_ROW + Character.BYTES * columnCount);
  }

  /**
   * Scans the open snapshot, and reports how it differs from the previous one. An update is a
   * deletion and an insertion. After an exception the digest describes no state.
   *
   * @throws WorkBudget.StoppedException at the row limit if the digest exceeds {@code maxByteCount}
   */
  void scanChanges(
      Session session,
      WorkBudget budget,
      long maxByteCount,
      Consumer<Row> insertionListener,
      Consumer<char[]> deletionListener)
      throws SQLException {
    UnseenRows unseen = new UnseenRows();
    BitSet columns = TableScan.selectAllColumns(table);
    HashStream64 stream = Hashing.komihash5_0(SEED).hashStream();
    try (Cursor cursor = session.openCursor(table, columns, Probe.SCAN)) {
      while (cursor.advanceRow()) {
        budget.chargeRows(1 + columnCount / CELLS_PER_WORK_UNIT);
        @Nullable Object[] cells = TableScan.readCells(cursor, table, columns);
        long hash = hashStoredCells(cells, stream, budget);
        if (!unseen.removeRow(hash)) {
          Row row = table.convertRow(cells);
          appendRow(hash, row);
          if (getByteCount() > maxByteCount) {
            throw budget.stopAtRowLimit();
          }
          insertionListener.accept(row);
        }
      }
    }
    for (int row = unseen.rows.length() - 1; row >= 0; row = unseen.rows.previousSetBit(row - 1)) {
      deletionListener.accept(copyCellHashes(row));
      rowHashes[row] = rowHashes[--rowCount];
      System.arraycopy(
          cellHashes, rowCount * columnCount, cellHashes, row * columnCount, columnCount);
    }
  }

  /** Passes {@code listener} the cell hashes of each row that has one of {@code hashes} there. */
  void visitRows(int column, BitSet hashes, Consumer<char[]> listener) {
    for (int row = 0; row < rowCount; row++) {
      if (hashes.get(cellHashes[row * columnCount + column])) {
        listener.accept(copyCellHashes(row));
      }
    }
  }

  private char[] copyCellHashes(int row) {
    return Arrays.copyOfRange(cellHashes, row * columnCount, (row + 1) * columnCount);
  }

  private void appendRow(long hash, Row row) {
    if (rowCount == rowHashes.length) {
      rowHashes = Arrays.copyOf(rowHashes, rowCount + rowCount / 4 + 16);
      cellHashes = Arrays.copyOf(cellHashes, rowHashes.length * columnCount);
    }
    for (int column = 0; column < columnCount; column++) {
      cellHashes[rowCount * columnCount + column] = TableChanges.hashCell(row.get(column));
    }
    rowHashes[rowCount++] = hash;
  }

  private static long hashStoredCells(
      @Nullable Object[] cells, HashStream64 stream, WorkBudget budget) {
    stream.reset();
    for (Object cell : cells) {
      // Code from the C1 compiler runs a pattern switch several times slower.
      if (cell instanceof String text) {
        budget.chargeValue(text);
        stream.putString(text).putByte((byte) 1);
      } else if (cell instanceof Long number) {
        stream.putLong(number).putByte((byte) 2);
      } else if (cell instanceof Double number) {
        stream.putDouble(number).putByte((byte) 3);
      } else {
        // A blob reads as NULL.
        stream.putByte((byte) 0);
      }
    }
    return stream.getAsLong();
  }

  /** The earlier rows that a scan has not met yet, as a multiset of chained buckets. */
  private final class UnseenRows {
    final BitSet rows = new BitSet(rowCount);

    /** Both hold 1 plus the index of a row, or 0 at the end of a chain. */
    private final int[] firstRows = new int[Integer.highestOneBit(rowCount | 1)];

    private final int[] nextRows = new int[rowCount];

    UnseenRows() {
      rows.set(0, rowCount);
      for (int row = rowCount - 1; row >= 0; row--) {
        int bucket = (int) rowHashes[row] & (firstRows.length - 1);
        nextRows[row] = firstRows[bucket];
        firstRows[bucket] = row + 1;
      }
    }

    boolean removeRow(long hash) {
      int bucket = (int) hash & (firstRows.length - 1);
      int previous = -1;
      for (int row = firstRows[bucket] - 1; row >= 0; row = nextRows[row] - 1) {
        if (rowHashes[row] == hash) {
          if (previous < 0) {
            firstRows[bucket] = nextRows[row];
          } else {
            nextRows[previous] = nextRows[row];
          }
          rows.clear(row);
          return true;
        }
        previous = row;
      }
      return false;
    }
  }
}
