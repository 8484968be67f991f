package org.peerquery.storage.summary;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Row;
import org.peerquery.record.TableChanges;
import org.peerquery.storage.catalog.PublishedTable;
import org.peerquery.storage.catalog.TableScan;
import org.peerquery.storage.connector.Cursor;
import org.peerquery.storage.connector.Leaf;
import org.peerquery.storage.connector.Probe;
import org.peerquery.storage.connector.Session;
import org.peerquery.storage.scheduler.WorkBudget;

/**
 * A hash of each stored row of one SQLite table, by which a later scan finds the changed rows, and
 * the {@linkplain TableChanges#hashCell hashes of its cells}, which describe it once it is deleted.
 * Where the table's {@link Leaf leaves} can be compared, a scan reads only the changed ones.
 * Immutable once it is returned.
 */
final class TableDigest {
  /** Random, so that no row can be chosen to collide with another. */
  private static final long SEED = ThreadLocalRandom.current().nextLong();

  /** A row's hash, and its entries in the index of a scan. */
  private static final int BYTES_PER_ROW = Long.BYTES + 2 * Integer.BYTES;

  private static final int CELLS_PER_WORK_UNIT = 4;

  /** The read of each run of changed leaves skips all rows before it. */
  private static final int MAX_RUN_COUNT = 16;

  /** Receives the differences between two states. An update is a deletion and an insertion. */
  interface ChangeListener {
    void addInsertedRow(int tableIndex, Row row);

    void addDeletedRow(int tableIndex, char[] cellHashes);
  }

  /**
   * Consecutive rows of a new state.
   *
   * @param earlierRow the index of the first in the earlier digest, or -1 if they must be read
   */
  private record Run(int earlierRow, int rowCount) {}

  private final PublishedTable table;
  private final int columnCount;

  /** Empty if they are unknown. Otherwise the rows are in their order. */
  private final List<Leaf> leaves;

  private long[] rowHashes = new long[0];
  private char[] cellHashes = new char[0];
  private int rowCount;

  /** Creates the digest of a table without rows. */
  TableDigest(PublishedTable table) {
    this(table, List.of());
  }

  private TableDigest(PublishedTable table, List<Leaf> leaves) {
    this.table = table;
    this.columnCount = table.columns().size();
    this.leaves = leaves;
  }

  long getByteCount() {
    return countBytes(rowCount);
  }

  /**
   * Returns the digest of the open snapshot, and reports how that differs from this one.
   *
   * @throws WorkBudget.StoppedException at the row limit if it exceeds {@code maxByteCount}
   */
  TableDigest scanChanges(
      Session session, WorkBudget budget, long maxByteCount, ChangeListener listener)
      throws SQLException {
    List<Leaf> nextLeaves = session.listLeaves(table, budget);
    if (leaves.equals(nextLeaves) && !leaves.isEmpty()) {
      return this;
    }
    Scan scan = new Scan(nextLeaves, session, budget, maxByteCount, listener);
    if (nextLeaves == null) {
      scan.indexUnseenRows();
      scan.readRows(Probe.SCAN);
    } else {
      scan.readRuns(listRuns(nextLeaves));
    }
    scan.unseenRows.stream().forEach(row -> listener.addDeletedRow(table.index(), copyCells(row)));
    return scan.next;
  }

  /** Passes {@code listener} the cell hashes of each row that has one of {@code hashes} there. */
  void visitRows(int column, BitSet hashes, Consumer<char[]> listener) {
    for (int row = 0; row < rowCount; row++) {
      if (hashes.get(cellHashes[row * columnCount + column])) {
        listener.accept(copyCells(row));
      }
    }
  }

  private List<Run> listRuns(List<Leaf> nextLeaves) {
    Map<Leaf, Integer> firstRows = HashMap.newHashMap(leaves.size());
    int firstRow = 0;
    for (Leaf leaf : leaves) {
      firstRows.put(leaf, firstRow);
      firstRow += leaf.rowCount();
    }
    List<Run> runs = new ArrayList<>();
    for (Leaf leaf : nextLeaves) {
      int earlierRow = firstRows.getOrDefault(leaf, -1);
      int earlierCount =
          earlierRow < 0 && !runs.isEmpty() && runs.getLast().earlierRow < 0
              ? runs.removeLast().rowCount
              : 0;
      runs.add(new Run(earlierRow, Math.addExact(earlierCount, leaf.rowCount())));
    }
    return runs.stream().filter(run -> run.earlierRow < 0).count() <= MAX_RUN_COUNT
        ? runs
        : List.of(new Run(-1, runs.stream().mapToInt(Run::rowCount).sum()));
  }

  private long countBytes(long countedRows) {
    return countedRows * (BYTES_PER_ROW + Character.BYTES * columnCount);
  }

  private char[] copyCells(int row) {
    return Arrays.copyOfRange(cellHashes, row * columnCount, (row + 1) * columnCount);
  }

  private void ensureCapacity(int capacity) {
    if (capacity > rowHashes.length) {
      rowHashes = Arrays.copyOf(rowHashes, Math.max(capacity, rowCount + rowCount / 4));
      cellHashes = Arrays.copyOf(cellHashes, rowHashes.length * columnCount);
    }
  }

  private void appendRow(long hash, Row row) {
    ensureCapacity(rowCount + 1);
    for (int column = 0; column < columnCount; column++) {
      cellHashes[rowCount * columnCount + column] = TableChanges.hashCell(row.get(column));
    }
    rowHashes[rowCount++] = hash;
  }

  private void appendRows(TableDigest source, int firstRow, int count) {
    ensureCapacity(rowCount + count);
    System.arraycopy(source.rowHashes, firstRow, rowHashes, rowCount, count);
    System.arraycopy(
        source.cellHashes,
        firstRow * columnCount,
        cellHashes,
        rowCount * columnCount,
        count * columnCount);
    rowCount += count;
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

  /** Builds the next digest. Used once. */
  private final class Scan {
    final TableDigest next;

    /** The earlier rows that the new state has not shown yet. */
    final BitSet unseenRows = new BitSet(rowCount);

    private final Session session;
    private final WorkBudget budget;
    private final long maxByteCount;
    private final ChangeListener listener;

    /** The chained buckets of {@code unseenRows}: 1 plus the index of a row, or 0 at the end. */
    private int[] firstRows = new int[1];

    private final int[] nextRows = new int[rowCount];

    Scan(
        @Nullable List<Leaf> nextLeaves,
        Session session,
        WorkBudget budget,
        long maxByteCount,
        ChangeListener listener) {
      this.next = new TableDigest(table, nextLeaves == null ? List.of() : nextLeaves);
      this.session = session;
      this.budget = budget;
      this.maxByteCount = maxByteCount;
      this.listener = listener;
      unseenRows.set(0, rowCount);
    }

    void readRuns(List<Run> runs) throws SQLException {
      int totalCount = runs.stream().mapToInt(Run::rowCount).sum();
      checkSize(totalCount);
      next.ensureCapacity(totalCount);
      runs.stream()
          .filter(run -> run.earlierRow >= 0)
          .forEach(run -> unseenRows.clear(run.earlierRow, run.earlierRow + run.rowCount));
      indexUnseenRows();
      for (Run run : runs) {
        if (run.earlierRow >= 0) {
          next.appendRows(TableDigest.this, run.earlierRow, run.rowCount);
        } else {
          readRows(
              new Probe(
                  Probe.Kind.ROW_POSITIONS, 0, List.of((long) run.rowCount, (long) next.rowCount)));
        }
      }
      if (next.rowCount != totalCount) {
        throw new Session.RewrittenException();
      }
    }

    void indexUnseenRows() {
      firstRows = new int[Integer.highestOneBit(unseenRows.cardinality() | 1)];
      for (int row = unseenRows.length() - 1; row >= 0; row = unseenRows.previousSetBit(row - 1)) {
        int bucket = (int) rowHashes[row] & (firstRows.length - 1);
        nextRows[row] = firstRows[bucket];
        firstRows[bucket] = row + 1;
      }
    }

    void readRows(Probe probe) throws SQLException {
      BitSet columns = TableScan.selectAllColumns(table);
      HashStream64 stream = Hashing.komihash5_0(SEED).hashStream();
      try (Cursor cursor = session.openCursor(table, columns, probe)) {
        while (cursor.advanceRow()) {
          budget.chargeRows(1 + columnCount / CELLS_PER_WORK_UNIT);
          checkSize(next.rowCount + 1);
          @Nullable Object[] cells = TableScan.readCells(cursor, table, columns);
          long hash = hashStoredCells(cells, stream, budget);
          int earlierRow = removeUnseenRow(hash);
          if (earlierRow >= 0) {
            next.appendRows(TableDigest.this, earlierRow, 1);
          } else {
            Row row = table.convertRow(cells);
            next.appendRow(hash, row);
            listener.addInsertedRow(table.index(), row);
          }
        }
      }
    }

    private void checkSize(int nextRowCount) {
      if (countBytes(nextRowCount) > maxByteCount) {
        throw budget.stopAtRowLimit();
      }
    }

    /** Returns the index of an unseen row with {@code hash}, or -1. */
    private int removeUnseenRow(long hash) {
      int bucket = (int) hash & (firstRows.length - 1);
      int previous = -1;
      for (int row = firstRows[bucket] - 1; row >= 0; row = nextRows[row] - 1) {
        if (rowHashes[row] == hash) {
          if (previous < 0) {
            firstRows[bucket] = nextRows[row];
          } else {
            nextRows[previous] = nextRows[row];
          }
          unseenRows.clear(row);
          return row;
        }
        previous = row;
      }
      return -1;
    }
  }
}
