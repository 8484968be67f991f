package org.peerquery.storage.catalog;

import java.io.IOException;
import java.sql.SQLException;
import java.util.BitSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.model.MemoryBudget;
import org.peerquery.model.PeerQueryException;
import org.peerquery.storage.config.PeerConfig;
import org.peerquery.storage.connector.Cursor;
import org.peerquery.storage.connector.Probe;
import org.peerquery.storage.connector.Session;

/** Reads the rows of a table, and passes each one's unconverted cells on by column index. */
public final class TableScan {
  private static final long WRITER_CHECK_MILLIS = 10;

  /** Bounds the heap that the texts of one row take, each of which may have the largest size. */
  private static final long MAX_ROW_LENGTH = MemoryBudget.STORED_ROW.getBytes();

  /** How many rows a scan read, and whether those were all. */
  public record Progress(long rowCount, boolean complete) {}

  public interface CellConsumer {
    void acceptCells(@Nullable Object[] cells) throws IOException, SQLException;
  }

  /** Holds after {@code deadline}, and once {@code session} has blocked a writer. */
  private static final class ScanInterruption implements BooleanSupplier {
    private final Deadline deadline;
    private volatile @Nullable Session session;
    private Deadline writerCheckDeadline = Deadline.afterMillis(WRITER_CHECK_MILLIS);
    private boolean blocksWriter;

    ScanInterruption(Deadline deadline) {
      this.deadline = deadline;
    }

    @Override
    public synchronized boolean getAsBoolean() {
      Session current = session;
      if (current != null && !blocksWriter && writerCheckDeadline.isExpired()) {
        writerCheckDeadline = Deadline.afterMillis(WRITER_CHECK_MILLIS);
        blocksWriter = current.isBlockingWriter();
      }
      return blocksWriter || deadline.isExpired();
    }
  }

  private TableScan() {}

  /** Reads all columns of all rows in the open snapshot. */
  public static void scanCells(Session session, PublishedTable table, CellConsumer consumer)
      throws IOException, SQLException {
    BitSet columns = selectAllColumns(table);
    try (Cursor cursor = session.openCursor(table, columns, Probe.SCAN)) {
      while (cursor.advanceRow()) {
        consumer.acceptCells(readCells(cursor, table, columns));
      }
    }
  }

  /** Reads all columns of the first {@code rowLimit} rows in the open snapshot. */
  static void scanCells(
      Session session, PublishedTable table, long rowLimit, Consumer<@Nullable Object[]> consumer)
      throws SQLException {
    long[] rowCount = {0};
    scanWhile(
        session,
        table,
        selectAllColumns(table),
        cells -> {
          consumer.accept(cells);
          return ++rowCount[0] < rowLimit;
        });
  }

  /**
   * Reads {@code columns} on a connection of its own, until {@code deadline} or until it would keep
   * one of the member's writers waiting.
   */
  public static Progress scanUntil(
      PeerConfig config,
      PublishedTable table,
      BitSet columns,
      Deadline deadline,
      Consumer<@Nullable Object[]> consumer) {
    ScanInterruption interruption = new ScanInterruption(deadline);
    long[] rowCount = {0};
    try {
      return Catalog.readDatabase(
          config,
          interruption,
          (session, _) -> {
            interruption.session = session;
            // The interruption ends the scan. Closing a cursor early would make MariaDB send the
            // remaining rows.
            scanWhile(
                session,
                table,
                columns,
                cells -> {
                  consumer.accept(cells);
                  rowCount[0]++;
                  return true;
                });
            return new Progress(rowCount[0], true);
          });
    } catch (PeerQueryException e) {
      if (!interruption.getAsBoolean()) {
        throw e;
      }
      return new Progress(rowCount[0], false);
    }
  }

  public static BitSet selectAllColumns(PublishedTable table) {
    BitSet columns = new BitSet();
    columns.set(0, table.columns().size());
    return columns;
  }

  private static void scanWhile(
      Session session, PublishedTable table, BitSet columns, Predicate<@Nullable Object[]> consumer)
      throws SQLException {
    try (Cursor cursor = session.openCursor(table, columns, Probe.SCAN)) {
      for (boolean continues = true; continues && cursor.advanceRow(); ) {
        continues = consumer.test(readCells(cursor, table, columns));
      }
    }
  }

  public static @Nullable Object[] readCells(Cursor cursor, PublishedTable table, BitSet columns)
      throws SQLException {
    @Nullable Object[] cells = new Object[table.columns().size()];
    long length = 0;
    for (int index = columns.nextSetBit(0); index >= 0; index = columns.nextSetBit(index + 1)) {
      cells[index] = cursor.readValue(index);
      length += cells[index] instanceof String text ? text.length() : 0;
      if (length > MAX_ROW_LENGTH) {
        throw new SQLException(
            "a row exceeds %d characters at column %s; publish a view without it, or raise -Xmx"
                .formatted(MAX_ROW_LENGTH, table.columns().get(index).stored().name()));
      }
    }
    return cells;
  }
}
