package org.peerquery.storage.catalog;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Collectors;

/**
 * A table or view as the database describes it.
 *
 * @param fromSql its text in a {@code FROM} clause
 * @param signature on a server, the result of {@code Dialect.readSignature}
 */
public record StoredTable(
    String name,
    boolean view,
    String fromSql,
    List<StoredColumn> columns,
    List<String> primaryKey,
    List<ForeignKey> foreignKeys,
    List<String> signature) {
  /**
   * A foreign key. Without {@code parentColumns} it references the primary key of {@code table}.
   */
  public record ForeignKey(List<String> columns, String table, List<String> parentColumns) {}

  /**
   * Groups the rows (constraint, column, parent table, parent column or empty), which are in the
   * order of each key's columns.
   */
  public static List<ForeignKey> groupForeignKeys(List<String[]> rows) {
    return rows.stream()
        .collect(Collectors.groupingBy(row -> row[0], LinkedHashMap::new, Collectors.toList()))
        .values()
        .stream()
        .map(
            parts ->
                new ForeignKey(
                    parts.stream().map(row -> row[1]).toList(),
                    parts.getFirst()[2],
                    parts.stream().map(row -> row[3]).filter(name -> !name.isEmpty()).toList()))
        .toList();
  }

  /** Returns the foreign keys that include {@code column}, those with the fewest columns first. */
  public List<ForeignKey> listForeignKeys(String column) {
    return foreignKeys.stream()
        .filter(key -> key.columns().contains(column))
        .sorted(Comparator.comparingInt(key -> key.columns().size()))
        .toList();
  }

  public List<TableColumn> listColumns() {
    return columns.stream().map(column -> new TableColumn(this, column)).toList();
  }

  /** Wraps the SQL of a view as a derived table. The line break ends a trailing comment. */
  public static String wrapView(String sql) {
    return "(" + sql.replaceFirst("[;\\s]+$", "") + "\n) AS peerquery_view";
  }
}
