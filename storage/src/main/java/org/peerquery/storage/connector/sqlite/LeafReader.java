package org.peerquery.storage.connector.sqlite;

import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import org.peerquery.storage.connector.Leaf;
import org.peerquery.storage.connector.Session;
import org.peerquery.storage.scheduler.WorkBudget;
import org.sqlite.SQLiteConnection;

/**
 * Computes the {@link Leaf leaves} of a table in a database file that holds every commit. SQLite's
 * {@code dbstat} names the pages in the order of the rows, each leaf before its overflow pages.
 */
final class LeafReader {
  /** Reading this many bytes counts as one row. */
  private static final int BYTES_PER_WORK_UNIT = 512;

  private static final String PAGES_SQL =
      """
      SELECT pagetype = 'leaf', pageno, ncell, pgoffset, pgsize FROM dbstat
      WHERE name = ? AND pagetype <> 'internal'
      """;

  /** Reads the database file at an offset, and returns the number of bytes. */
  interface FileReader {
    int readBytes(long offset, byte[] buffer) throws IOException;
  }

  private LeafReader() {}

  /** Requires a table with row ids, since the interior pages of any other hold rows too. */
  static List<Leaf> readLeaves(
      SQLiteConnection connection, String tableName, FileReader file, WorkBudget budget)
      throws SQLException {
    List<Leaf> leaves = new ArrayList<>();
    // Both run on dedicated instructions, also in code from the C1 compiler.
    CRC32 high = new CRC32();
    CRC32C low = new CRC32C();
    byte[] page = new byte[0];
    SqliteStatement pages = SqliteStatement.prepareStatement(connection, PAGES_SQL);
    try (pages) {
      pages.executeQuery(new Object[] {tableName});
      while (pages.advanceRow()) {
        int pageBytes = (int) readNumber(pages, 4);
        budget.chargeRows(pageBytes / BYTES_PER_WORK_UNIT);
        page = page.length == pageBytes ? page : new byte[pageBytes];
        if (file.readBytes(readNumber(pages, 3), page) != pageBytes) {
          throw new Session.RewrittenException();
        }
        Leaf leaf;
        if (readNumber(pages, 0) == 1) {
          high.reset();
          low.reset();
          leaf = new Leaf(readNumber(pages, 1), 0, (int) readNumber(pages, 2));
        } else if (leaves.isEmpty()) {
          throw new SQLException("the table " + tableName + " starts with a damaged page");
        } else {
          leaf = leaves.removeLast();
        }
        high.update(page);
        low.update(page);
        leaves.add(
            new Leaf(
                leaf.pageNumber(),
                high.getValue() << Integer.SIZE | low.getValue(),
                leaf.rowCount()));
      }
    } catch (IOException e) {
      throw new SQLException("cannot read the pages of the table " + tableName, e);
    } finally {
      pages.discardStatement();
    }
    return leaves;
  }

  private static long readNumber(SqliteStatement statement, int column) throws SQLException {
    return statement.readValue(column) instanceof Long number ? number : 0;
  }
}
