package org.peerquery.storage.connector;

import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one {@link Probe}. A cursor of all columns returns no stored row twice, unless its
 * probe is ordered.
 */
public interface Cursor extends AutoCloseable {
  boolean advanceRow() throws SQLException;

  /** Returns a requested column of the current row, for {@code PublishedColumn.convertValue}. */
  @Nullable Object readValue(int column) throws SQLException;

  @Override
  void close() throws SQLException;
}
