package org.peerquery.storage.catalog;

import java.sql.SQLException;
import java.util.BitSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.peerquery.storage.connector.Cursor;
import org.peerquery.storage.connector.Probe;
import org.peerquery.storage.connector.Session;

/** Reads all columns of a table in the open snapshot of a session. */
public final class TableScan {
  private TableScan() {}

  /** Passes the unconverted cells of the first {@code rowLimit} rows to {@code consumer}. */
  public static void scanCells(
      Session session, PublishedTable table, long rowLimit, Consumer<@Nullable Object[]> consumer)
      throws SQLException {
    BitSet columns = new BitSet();
    columns.set(0, table.columns().size());
    try (Cursor cursor = session.openCursor(table, columns, Probe.SCAN)) {
      for (long rowCount = 0; rowCount < rowLimit && cursor.advanceRow(); rowCount++) {
        @Nullable Object[] cells = new Object[table.columns().size()];
        for (int column = 0; column < cells.length; column++) {
          cells[column] = cursor.readValue(column);
        }
        consumer.accept(cells);
      }
    }
  }
}
