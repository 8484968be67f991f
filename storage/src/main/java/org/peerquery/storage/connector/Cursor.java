package org.peerquery.storage.connector;

import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** The rows of one {@link Probe}. */
public interface Cursor extends AutoCloseable {
  boolean advanceRow() throws SQLException;

  /** Returns a requested column of the current row, for {@code PublishedColumn.convertValue}. */
  @Nullable Object readValue(int column) throws SQLException;

  @Override
  void close() throws SQLException;
}
