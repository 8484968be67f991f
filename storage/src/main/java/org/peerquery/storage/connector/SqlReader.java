package org.peerquery.storage.connector;

import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** Runs a query that is no read of a single published table. */
public interface SqlReader {
  /** Receives the cells of one row as text. */
  interface RowVisitor {
    void visitRow(@Nullable String[] cells) throws SQLException;
  }

  /** Streams the rows of {@code sql} from the open snapshot. */
  void visitRows(String sql, RowVisitor visitor) throws SQLException;
}
