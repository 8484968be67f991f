package org.peerquery.storage.catalog;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A table or view as the database describes it.
 *
 * @param fromSql its text in a {@code FROM} clause
 * @param foreignKeys the referenced column by referencing column name
 * @param signature on a server, the result of {@code ServerSchemaReader.readSignature}
 */
public record StoredTable(
    String name,
    boolean view,
    String fromSql,
    List<StoredColumn> columns,
    List<String> primaryKey,
    Map<String, Reference> foreignKeys,
    List<String> signature) {
  /**
   * A referenced column. If {@code column} is null, it is the primary key's column at {@code
   * keyIndex}.
   */
  public record Reference(String table, @Nullable String column, int keyIndex) {}

  /** Wraps the SQL of a view as a derived table. The line break ends a trailing comment. */
  public static String wrapView(String sql) {
    return "(" + sql.replaceFirst("[;\\s]+$", "") + "\n) AS peerquery_view";
  }
}
