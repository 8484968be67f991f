package org.peerquery.storage.catalog;

import java.sql.SQLException;
import java.util.List;

/** Describes the tables of one database. */
public interface SchemaReader {
  /** Lists the tables and views, without those that are internal to the engine. */
  List<String> listTables() throws SQLException;

  StoredTable describeTable(String name) throws SQLException;

  /** Describes a view that {@code peer.yaml} defines. */
  StoredTable describeView(String name, String sql) throws SQLException;

  /** Returns whether {@code failure} is the fault of a definition, and so would recur. */
  boolean isInvalidSql(SQLException failure);
}
