package org.peerquery.postgres.catalog;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The columns of one {@code FROM} clause, and through {@code outer} those of enclosing queries. */
record Scope(List<Scope.Column> columns, @Nullable Scope outer) {
  static final Scope EMPTY = new Scope(List.of(), null);

  /**
   * @param tableAlias empty for the merged column of {@code USING}
   * @param needsQualifier whether such a merged column hides it
   */
  record Column(String tableAlias, Operand value, boolean needsQualifier) {}

  /** Lists the columns of {@code tableAlias.*}, or those of {@code *} for null. */
  List<Operand> listColumns(@Nullable String tableAlias) {
    return columns.stream()
        .filter(
            column ->
                tableAlias == null
                    ? !column.needsQualifier()
                    : column.tableAlias().equals(tableAlias))
        .map(Column::value)
        .toList();
  }

  Operand getColumn(@Nullable String tableAlias, String name) {
    List<Operand> visible = listColumns(tableAlias);
    List<Operand> matches = visible.stream().filter(value -> value.name().equals(name)).toList();
    if (matches.size() == 1) {
      return matches.getFirst();
    }
    if (matches.isEmpty() && outer != null && (tableAlias == null || visible.isEmpty())) {
      return outer.getColumn(tableAlias, name);
    }
    throw SystemCatalog.createUnsupported(
        (matches.isEmpty() ? "no such column: " : "ambiguous column: ")
            + (tableAlias == null ? "" : tableAlias + ".")
            + name);
  }
}
