package org.peerquery.sql;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.Function;
import org.peerquery.model.Column;
import org.peerquery.model.Layout;
import org.peerquery.model.Table;

/**
 * Pairs the names that a member's layout has lost with those that it has gained: tables with the
 * same columns, and columns at the same index. A dropped and an added column can look like a
 * rename, so a pair counts only once a mapping's owner has replaced the one name by the other.
 */
final class LayoutRenames {
  private final Map<String, String> tableNames;

  /** By the earlier name of their table. */
  private final Map<String, Map<String, String>> columnNames = new HashMap<>();

  private LayoutRenames(Layout earlier, Layout later) {
    tableNames =
        pairNames(
            earlier.tables(),
            later.tables(),
            Table::name,
            (lost, gained) -> listColumnNames(lost).equals(listColumnNames(gained)));
    for (Table table : earlier.tables()) {
      List<Column> columns = table.columns();
      List<Column> laterColumns =
          later.tables().stream()
              .filter(each -> each.name().equals(getTableName(table.name())))
              .findFirst()
              .map(Table::columns)
              .orElse(List.of());
      columnNames.put(
          table.name(),
          pairNames(
              columns,
              laterColumns,
              Column::name,
              (lost, gained) -> columns.indexOf(lost) == laterColumns.indexOf(gained)));
    }
  }

  /** Returns {@code earlier} with the names of {@code later}. All indexes stay the same. */
  static Layout applyRenames(Layout earlier, Layout later) {
    if (earlier.equals(later)) {
      return earlier;
    }
    LayoutRenames renames = new LayoutRenames(earlier, later);
    return new Layout(
        earlier.tables().stream().map(renames::renameTable).toList(), earlier.viewRevisions());
  }

  /** Pairs the lost and gained names whose items match only each other. */
  private static <T> Map<String, String> pairNames(
      List<T> earlier, List<T> later, Function<T, String> getName, BiPredicate<T, T> matches) {
    List<T> lost = subtractByName(earlier, later, getName);
    List<T> gained = subtractByName(later, earlier, getName);
    Map<String, String> pairs = new HashMap<>();
    for (T item : lost) {
      List<T> candidates = gained.stream().filter(each -> matches.test(item, each)).toList();
      if (candidates.size() == 1
          && lost.stream().filter(each -> matches.test(each, candidates.getFirst())).count() == 1) {
        pairs.put(getName.apply(item), getName.apply(candidates.getFirst()));
      }
    }
    return pairs;
  }

  private static <T> List<T> subtractByName(
      List<T> items, List<T> others, Function<T, String> getName) {
    List<String> otherNames = others.stream().map(getName).toList();
    return items.stream().filter(item -> !otherNames.contains(getName.apply(item))).toList();
  }

  private static List<String> listColumnNames(Table table) {
    return table.columns().stream().map(Column::name).toList();
  }

  private String getTableName(String table) {
    return tableNames.getOrDefault(table, table);
  }

  private String getColumnName(String table, String column) {
    return columnNames.getOrDefault(table, Map.of()).getOrDefault(column, column);
  }

  private Table renameTable(Table table) {
    List<Column> columns = new ArrayList<>();
    for (Column column : table.columns()) {
      String referencedTable = column.referencedTable();
      String referencedColumn = column.referencedColumn();
      columns.add(
          new Column(
              getColumnName(table.name(), column.name()),
              column.type(),
              column.local(),
              column.unique(),
              column.indexUse(),
              referencedTable == null ? null : getTableName(referencedTable),
              referencedColumn == null
                  ? null
                  : getColumnName(Objects.requireNonNull(referencedTable), referencedColumn),
              column.peerScoped(),
              column.defaultValue()));
    }
    return new Table(
        getTableName(table.name()),
        columns,
        table.primaryKey(),
        table.recordColumns(),
        table.codeRows(),
        table.linkTemplate());
  }
}
