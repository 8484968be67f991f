package org.peerquery.storage.catalog;

import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.peerquery.model.ValueType;
import org.peerquery.storage.config.PeerConfig;

/** Decides whether a column holds surrogate keys, by the rules of docs/databases.md. */
public final class ColumnClassifier {
  /** Whether a column is local, and the rule that decides it. */
  public record Classification(boolean local, String reason) {}

  private final Settings settings;

  public ColumnClassifier(Settings settings) {
    this.settings = settings;
  }

  public Classification classifyColumn(TableColumn column) throws SQLException {
    return classifyColumn(column, new HashSet<>());
  }

  private Classification classifyColumn(TableColumn column, Set<TableColumn> visited)
      throws SQLException {
    Boolean override = settings.localOverrides.get(column);
    if (override != null) {
      return new Classification(override, "set in " + PeerConfig.FILE_NAME);
    }
    TableColumn parent = settings.findReference(column);
    if (parent != null && visited.add(column)) {
      return new Classification(
          classifyColumn(parent, visited).local(), "foreign key to " + parent);
    }
    StoredTable table = column.table();
    String name = column.column().name();
    if (settings.getPrimaryKey(table).equals(List.of(name))) {
      return new Classification(true, "single-column primary key");
    }
    if (settings.findType(column) == ValueType.INTEGER) {
      if (name.equalsIgnoreCase("id") || name.toLowerCase(Locale.ROOT).endsWith("_id")) {
        return new Classification(true, "integer named id or *_id");
      }
      if (!table.listForeignKeys(name).isEmpty()) {
        return new Classification(true, "integer foreign key that leads to no readable column");
      }
      if (table.view() && !settings.types.containsKey(column)) {
        return new Classification(true, "integer of a view that `types` does not list");
      }
    }
    return new Classification(false, "no sign of a surrogate key");
  }
}
