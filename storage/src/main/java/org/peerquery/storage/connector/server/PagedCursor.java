package org.peerquery.storage.connector.server;

import java.sql.SQLException;
import org.jspecify.annotations.Nullable;
import org.peerquery.storage.connector.Cursor;

/**
 * The first rows of an ordered probe, in pages of growing size. Without a limit a server sorts the
 * table in place of reading the start of an index, and MariaDB sends all rows up to the limit
 * although most callers need few. Rows with equal values may be repeated or skipped between pages.
 */
final class PagedCursor implements Cursor {
  private static final int FIRST_PAGE_ROWS = 128;
  private static final int GROWTH_FACTOR = 8;
  private static final int MAX_PAGE_ROWS = 8192;

  interface PageReader {
    Cursor openPage(int offset, int rowCount) throws SQLException;
  }

  private final PageReader reader;
  private Cursor page;
  private int pageRowCount = FIRST_PAGE_ROWS;
  private int pageEnd = FIRST_PAGE_ROWS;
  private int readCount;

  PagedCursor(PageReader reader) throws SQLException {
    this.reader = reader;
    this.page = reader.openPage(0, FIRST_PAGE_ROWS);
  }

  @Override
  public boolean advanceRow() throws SQLException {
    if (readCount == pageEnd && pageRowCount < MAX_PAGE_ROWS) {
      page.close();
      pageRowCount *= GROWTH_FACTOR;
      pageEnd += pageRowCount;
      page = reader.openPage(readCount, pageRowCount);
    }
    boolean hasRow = page.advanceRow();
    readCount += hasRow ? 1 : 0;
    return hasRow;
  }

  @Override
  public @Nullable Object readValue(int column) throws SQLException {
    return page.readValue(column);
  }

  @Override
  public void close() throws SQLException {
    page.close();
  }
}
