package org.peerquery.model;

import org.jspecify.annotations.Nullable;

/**
 * The convention by which a layout has a hierarchy: {@code unit_ancestor(unit_id, ancestor_id)}
 * pairs each row of {@code unit} with itself and with each row above it.
 */
public final class Hierarchies {
  public static final String ANCESTOR_COLUMN = "ancestor_id";

  /** The two columns of the pairs, and the {@code key} that both reference. */
  public record Closure(ColumnId row, ColumnId ancestor, ColumnId key) {}

  private Hierarchies() {}

  public static String formatTableName(String table) {
    return table + "_ancestor";
  }

  public static String formatRowColumn(String table) {
    return table + "_id";
  }

  /** Returns null if {@code table} has no hierarchy. */
  public static @Nullable Closure findClosure(Layout layout, Table table) {
    String name =
        layout.tables().stream()
            .map(Table::name)
            .filter(formatTableName(table.name())::equalsIgnoreCase)
            .findFirst()
            .orElse("");
    ColumnId row = layout.findColumn(name, formatRowColumn(table.name()));
    ColumnId ancestor = layout.findColumn(name, ANCESTOR_COLUMN);
    ColumnId key = row == null ? null : layout.findReference(row);
    return row == null
            || ancestor == null
            || key == null
            || !key.equals(layout.findReference(ancestor))
            || !layout.tables().get(key.tableIndex()).name().equals(table.name())
        ? null
        : new Closure(row, ancestor, key);
  }
}
