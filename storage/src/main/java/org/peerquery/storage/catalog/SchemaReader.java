package org.peerquery.storage.catalog;

import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Describes the tables of one database. */
public interface SchemaReader {
  /**
   * How a foreign key compares a column with one under which different text can be equal.
   *
   * @param operandSql the referencing column, converted for that comparison
   * @param matchesProbes whether probes of the referencing column compare in the same way
   */
  record Collation(String operandSql, boolean matchesProbes) {}

  /** Lists the tables and views, without those that are internal to the engine. */
  List<String> listTables() throws SQLException;

  StoredTable describeTable(String name) throws SQLException;

  /** Describes a view that {@code peer.yaml} defines. */
  StoredTable describeView(String name, String sql) throws SQLException;

  /** See {@link PublishedTable#isVolatile}. */
  default boolean isVolatile(StoredTable table) throws SQLException {
    return table.view();
  }

  /** Returns {@code column} as it is read when it holds keys: binary and unsigned values too. */
  StoredColumn describeKey(TableColumn column);

  /** Returns null if only identical values of {@code child} and {@code parent} are equal. */
  @Nullable Collation findCollation(TableColumn child, TableColumn parent) throws SQLException;

  String quoteIdentifier(String name);

  /** Returns whether a table that {@link #listTables} omits is denied to the database user. */
  default boolean lacksPrivilege(String name) throws SQLException {
    return false;
  }

  /** Returns whether row-level security filters the rows that the database user reads. */
  default boolean hasRowSecurity(String name) throws SQLException {
    return false;
  }

  /** Returns whether {@code failure} is the fault of a definition, and so would recur. */
  boolean isInvalidSql(SQLException failure);
}
