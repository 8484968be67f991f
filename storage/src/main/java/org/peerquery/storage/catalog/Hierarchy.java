package org.peerquery.storage.catalog;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Hierarchies;
import org.peerquery.model.IndexUse;
import org.peerquery.model.ValueType;
import org.peerquery.storage.connector.ProbeMethod;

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

  /**
   * Returns {@code view} with the pairs of the published values of {@code table}. The view's SQL
   * compares the stored ones, which {@code types}, {@code null_values} and normalization change.
   * That SQL remains only if {@code table} or the view is not published with both columns.
   */
  PublishedTable walkPublishedValues(PublishedTable view, PublishedTable table) {
    List<String> names = table.columns().stream().map(column -> column.stored().name()).toList();
    int keyIndex = names.indexOf(key.column().name());
    int parentIndex = names.indexOf(parent.column().name());
    if (keyIndex < 0 || parentIndex < 0 || view.columns().size() != 2) {
      return view;
    }
    PublishedColumn keyColumn = table.columns().get(keyIndex);
    List<PublishedColumn> columns = new ArrayList<>();
    for (PublishedColumn column : view.columns()) {
      StoredColumn stored =
          column
              .stored()
              .withReadSql(keyColumn.stored().storage(), column.stored().readSql(), false)
              .withComparison(StoredColumn.NO_PROBE, IndexUse.NONE, null);
      columns.add(
          new PublishedColumn(
              stored, column.type(), column.nullValues(), ProbeMethod.NONE, keyColumn.spellings()));
    }
    return new PublishedTable(
        view.index(),
        view.isVolatile() || table.isVolatile(),
        view.fromSql(),
        List.copyOf(columns),
        view.signature(),
        view.digestsBySourceSql(),
        List.of(),
        List.of(),
        List.of(),
        new AncestorCursor.Source(table, keyIndex, parentIndex));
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
    settings.hierarchies.add(this);
    settings.records.put(view, List.of(view.columns().getFirst().name()));
  }
}
