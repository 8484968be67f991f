package org.peerquery.sql;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Column;
import org.peerquery.model.Layout;
import org.peerquery.model.Row;
import org.peerquery.model.Table;

/**
 * An earlier layout of a member, with the code rows that the member has added since.
 *
 * @param outdatedTables the indexes of the tables whose defaults, {@code peer_scoped} keys or kind
 *     the member has changed since. No row may pass through them.
 */
record RetainedLayout(Layout layout, Set<Integer> outdatedTables) {
  /** Compares {@code earlier} with the {@code current} layout of the same member. */
  static RetainedLayout compareLayouts(Layout earlier, Layout current) {
    List<Table> renamedTables = LayoutRenames.applyRenames(earlier, current).tables();
    List<Table> tables = new ArrayList<>(earlier.tables());
    Set<Integer> outdatedTables = new HashSet<>();
    for (int index = 0; index < tables.size(); index++) {
      Table renamed = renamedTables.get(index);
      Table successor =
          current.tables().stream()
              .filter(table -> table.name().equals(renamed.name()))
              .findFirst()
              .orElse(new Table(renamed.name(), List.of()));
      if (!collectDeclarations(renamed).equals(collectDeclarations(successor))
          || (successor.isCodeTable() && !renamed.isCodeTable())) {
        outdatedTables.add(index);
      } else if (renamed.isCodeTable()) {
        List<Row> rows = projectCodeRows(successor, renamed);
        if (rows == null) {
          outdatedTables.add(index);
        } else {
          tables.set(index, addCodeRows(tables.get(index), rows));
        }
      }
    }
    return new RetainedLayout(
        tables.equals(earlier.tables()) ? earlier : new Layout(tables, earlier.viewRevisions()),
        outdatedTables);
  }

  /** Collects the declarations that decide which relayed rows a rule selects or joins. */
  private static Set<List<Object>> collectDeclarations(Table table) {
    Set<List<Object>> declarations = new HashSet<>();
    for (Column column : table.columns()) {
      if (column.defaultValue() != null) {
        declarations.add(List.of(column.name(), column.defaultValue()));
      }
      if (column.peerScoped()) {
        declarations.add(List.of(column.name()));
      }
    }
    return declarations;
  }

  /**
   * Returns the code rows of {@code table} in the columns of {@code shape}, or null without one.
   */
  private static @Nullable List<Row> projectCodeRows(Table table, Table shape) {
    List<String> names = table.columns().stream().map(Column::name).toList();
    List<Integer> indexes =
        shape.columns().stream().map(column -> names.indexOf(column.name())).toList();
    return table.codeRows() == null || indexes.contains(-1)
        ? null
        : table.codeRows().stream()
            .map(row -> new Row(indexes.stream().map(row::get).toArray()))
            .toList();
  }

  /**
   * Adds no row once one is withdrawn, because a renumbered code looks like a new one. The rules
   * that join such a table count as broken.
   */
  private static Table addCodeRows(Table table, List<Row> currentRows) {
    return new HashSet<>(currentRows).containsAll(Objects.requireNonNull(table.codeRows()))
        ? new Table(
            table.name(),
            table.columns(),
            table.primaryKey(),
            table.recordColumns(),
            currentRows,
            table.linkTemplate())
        : table;
  }
}
