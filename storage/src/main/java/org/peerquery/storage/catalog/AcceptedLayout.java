package org.peerquery.storage.catalog;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.peerquery.model.Column;
import org.peerquery.model.Layout;
import org.peerquery.model.Table;

/**
 * The tables and columns that the administrator has agreed to, by their exact names. It only grows,
 * so a table that is dropped and created again is published again.
 */
public record AcceptedLayout(Map<String, Entry> tables) {
  public static final AcceptedLayout EMPTY = new AcceptedLayout(Map.of());

  /**
   * An accepted table.
   *
   * @param columns empty if the table has never been published
   * @param viewSql the last definition of a view in {@code peer.yaml}, or else empty
   */
  public record Entry(List<String> columns, String viewSql) {}

  public AcceptedLayout {
    tables = Map.copyOf(tables);
  }

  public static AcceptedLayout ofLayout(Layout layout) {
    return new AcceptedLayout(
        layout.tables().stream()
            .collect(
                Collectors.toMap(
                    Table::name,
                    table -> new Entry(table.columns().stream().map(Column::name).toList(), ""))));
  }
}
