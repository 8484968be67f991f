package org.peerquery.storage.catalog;

import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ValueType;
import org.peerquery.storage.config.ColumnSettings;
import org.peerquery.storage.config.ColumnSettings.ColumnKey;
import org.peerquery.storage.config.PeerConfig;

/** Decides whether a column holds surrogate keys, by the rules of docs/databases.md. */
public final class ColumnClassifier {
  /** Whether a column is local, and the rule that decides it. */
  public record Classification(boolean local, String reason) {}

  private final StoredTables storedTables;
  private final ColumnSettings settings;

  public ColumnClassifier(StoredTables storedTables, ColumnSettings settings) {
    this.storedTables = storedTables;
    this.settings = settings;
  }

  public Classification classifyColumn(StoredTable table, StoredColumn column) throws SQLException {
    return classifyColumn(table, column, new HashSet<>());
  }

  private Classification classifyColumn(
      StoredTable table, StoredColumn column, Set<ColumnKey> visited) throws SQLException {
    ColumnKey key = new ColumnKey(table.name(), column.name());
    Boolean override = settings.localOverrides().get(key);
    if (override != null) {
      return new Classification(override, "set in " + PeerConfig.FILE_NAME);
    }
    StoredTable.Reference reference = table.foreignKeys().get(column.name());
    StoredTable parent =
        reference != null && visited.add(key) ? storedTables.findTable(reference.table()) : null;
    StoredColumn parentColumn =
        reference == null || parent == null ? null : findReferencedColumn(parent, reference);
    if (parent != null && parentColumn != null) {
      return new Classification(
          classifyColumn(parent, parentColumn, visited).local(),
          "foreign key to " + parent.name() + "." + parentColumn.name());
    }
    if (table.primaryKey().equals(List.of(column.name()))) {
      return new Classification(true, "single-column primary key");
    }
    if (settings.findType(table, column) == ValueType.INTEGER) {
      String name = column.name().toLowerCase(Locale.ROOT);
      if (name.equals("id") || name.endsWith("_id")) {
        return new Classification(true, "integer named id or *_id");
      }
      if (reference != null && parent == null) {
        return new Classification(true, "integer foreign key that leads to no readable column");
      }
      if (table.view() && !settings.types().containsKey(key)) {
        return new Classification(true, "integer of a view that `types` does not list");
      }
    }
    return new Classification(false, "no sign of a surrogate key");
  }

  private static @Nullable StoredColumn findReferencedColumn(
      StoredTable parent, StoredTable.Reference reference) {
    if (reference.column() != null) {
      return StoredTables.findColumn(parent, reference.column());
    }
    return reference.keyIndex() < parent.primaryKey().size()
        ? StoredTables.findColumn(parent, parent.primaryKey().get(reference.keyIndex()))
        : null;
  }
}
