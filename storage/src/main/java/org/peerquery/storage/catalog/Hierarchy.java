package org.peerquery.storage.catalog;

import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Hierarchies;
import org.peerquery.model.ValueType;

/**
 * An entry of {@code hierarchies}. It is published as a view of the pairs of a row and its
 * ancestors, so that no other code needs recursion (journal/hierarchies.md).
 */
record Hierarchy(TableColumn key, TableColumn parent) {
  /** Returns null unless {@code parent} references a column of its table, or that has one key. */
  static @Nullable Hierarchy findHierarchy(TableColumn parent, Settings settings)
      throws SQLException {
    TableColumn key = settings.findReference(parent);
    List<String> primaryKey = settings.getPrimaryKey(parent.table());
    if (key == null && primaryKey.size() == 1) {
      key = StoredTables.findColumn(parent.table(), primaryKey.getFirst());
    }
    return key == null || key.equals(parent) || !key.table().equals(parent.table())
        ? null
        : new Hierarchy(key, parent);
  }

  /** Walks up through the key's index. {@code UNION} ends the walk if the parents form a cycle. */
  String formatViewSql(SchemaReader reader) {
    return """
    WITH RECURSIVE peerquery_walk (row_key, ancestor_key, next_key) AS (
      SELECT %2$s, %2$s, %3$s FROM %1$s WHERE %2$s IS NOT NULL
      UNION
      SELECT peerquery_walk.row_key, %2$s, %3$s FROM peerquery_walk JOIN %1$s ON %2$s = peerquery_walk.next_key)
    SELECT row_key AS %4$s, ancestor_key AS %5$s FROM peerquery_walk"""
        .formatted(
            key.table().fromSql(),
            reader.quoteIdentifier(key.column().name()),
            reader.quoteIdentifier(parent.column().name()),
            reader.quoteIdentifier(Hierarchies.formatRowColumn(key.table().name())),
            Hierarchies.ANCESTOR_COLUMN);
  }

  /** Declares both columns of {@code view} as references to the key. */
  void declareColumns(StoredTable view, Settings settings) throws SQLException {
    ValueType type = settings.findType(key);
    for (TableColumn column : view.listColumns()) {
      settings.references.put(column, key);
      if (type != null) {
        settings.types.put(column, type);
      }
    }
    settings.records.put(view, List.of(view.columns().getFirst().name()));
  }
}
