package org.peerquery.keys;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ColumnId;
import org.peerquery.model.Layout;
import org.peerquery.model.Table;

/**
 * Lets one column of a composite natural key stand for the source row. In {@code (fonds, number)},
 * that is the number, and the fonds groups by value. Otherwise no two rows would share a fonds.
 */
final class CompositeKeys {
  private CompositeKeys() {}

  /** Returns {@code keys}, with clause 4 for each whose rows another column keeps apart. */
  static List<MappingKey> groupPrefixesByValue(
      List<MappingKey> keys, KeyLinks links, Layout targetLayout) {
    return keys.stream()
        .map(
            key ->
                isPrefix(key, keys, links, targetLayout)
                    ? new MappingKey(
                        key.getLabel(),
                        key.getDescription(),
                        KeyClause.VALUE,
                        false,
                        key.getGroups())
                    : key)
        .toList();
  }

  private static boolean isPrefix(
      MappingKey key, List<MappingKey> keys, KeyLinks links, Layout layout) {
    if (key.getClause() == KeyClause.VALUE || key.getUses().getFirst().isMakeKey()) {
      return false;
    }
    ColumnId column = findKeyColumn(key, links, layout);
    ColumnId rowColumn = column == null ? null : findRowColumn(column, layout);
    return rowColumn != null
        && !rowColumn.equals(column)
        && keys.stream()
            .filter(other -> other.getClause() != KeyClause.VALUE)
            .filter(other -> !other.getUses().getFirst().isMakeKey())
            .filter(other -> rowColumn.equals(findKeyColumn(other, links, layout)))
            .anyMatch(other -> key.getUses().stream().allMatch(use -> readsSameRow(use, other)));
  }

  /** Returns the natural key that {@code key} fills or refers to, or null if there are several. */
  private static @Nullable ColumnId findKeyColumn(MappingKey key, KeyLinks links, Layout layout) {
    List<ColumnId> columns =
        links.getColumns().stream()
            .filter(id -> links.linksColumns(id, key.getFirstColumn()) && layout.isNaturalKey(id))
            .toList();
    return columns.size() == 1 ? columns.getFirst() : null;
  }

  /**
   * Returns the last column of the primary key that contains {@code column}, or null if none does.
   * A column that references itself is skipped, since a row shares it with its parent.
   */
  private static @Nullable ColumnId findRowColumn(ColumnId column, Layout layout) {
    Table table = layout.tables().get(column.tableIndex());
    if (!table.primaryKey().contains(column.columnIndex())
        || table.recordColumns().equals(List.of(column.columnIndex()))) {
      return null;
    }
    return table.primaryKey().reversed().stream()
        .map(index -> new ColumnId(column.tableIndex(), index))
        .filter(id -> !id.equals(layout.findReference(id)))
        .findFirst()
        .orElse(null);
  }

  /** Returns whether the rule of {@code use} makes {@code other} from the same source row. */
  private static boolean readsSameRow(KeyUse use, MappingKey other) {
    return use.findFromIndex() >= 0
        && other.getUses().stream()
            .anyMatch(
                each ->
                    each.ruleIndex() == use.ruleIndex()
                        && each.findFromIndex() == use.findFromIndex());
  }
}
