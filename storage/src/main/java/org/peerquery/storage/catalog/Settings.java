package org.peerquery.storage.catalog;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ValueType;
import org.peerquery.storage.config.PeerConfig.Name;

/**
 * The declarations of {@code peer.yaml}, resolved against a database. Each getter falls back to
 * what the database declares. {@link SettingsResolver} fills the fields.
 */
public final class Settings {
  /** A column of a foreign key, and the column that it references. */
  record KeyPart(TableColumn child, TableColumn parent) {}

  final Map<TableColumn, Boolean> localOverrides = new HashMap<>();
  final Map<TableColumn, Name> peerScoped = new HashMap<>();
  final Map<TableColumn, ValueType> types = new HashMap<>();
  final Map<TableColumn, List<String>> nullValues = new HashMap<>();
  final Map<TableColumn, TableColumn> references = new HashMap<>();
  final Map<TableColumn, Object> defaults = new HashMap<>();
  final Map<StoredTable, List<String>> primaryKeys = new HashMap<>();
  final Map<StoredTable, List<String>> records = new HashMap<>();
  final Map<StoredTable, Name> codeTables = new HashMap<>();
  final Map<StoredTable, String> links = new HashMap<>();
  final Set<Hierarchy> hierarchies = new LinkedHashSet<>();
  final Set<String> namedTables = new HashSet<>();
  final Set<TableColumn> namedColumns = new HashSet<>();

  private final StoredTables tables;

  public Settings(StoredTables tables) {
    this.tables = tables;
  }

  /** A {@code TINYINT(1)} is a boolean, unless it is a key or references an integer. */
  public @Nullable ValueType findType(TableColumn column) throws SQLException {
    TableColumn parent = isNumericBoolean(column) ? findReference(column) : null;
    return parent != null && findOwnType(parent) == ValueType.INTEGER
        ? ValueType.INTEGER
        : findOwnType(column);
  }

  private @Nullable ValueType findOwnType(TableColumn column) {
    return isNumericBoolean(column)
            && (column.column().unique()
                || getPrimaryKey(column.table()).contains(column.column().name()))
        ? ValueType.INTEGER
        : types.containsKey(column) ? types.get(column) : column.column().type();
  }

  private boolean isNumericBoolean(TableColumn column) {
    return column.column().type() == ValueType.BOOLEAN
        && column.column().storage() == Storage.INTEGER
        && !types.containsKey(column);
  }

  public List<String> getPrimaryKey(StoredTable table) {
    return primaryKeys.getOrDefault(table, table.primaryKey());
  }

  /** Returns the column that a foreign key on {@code column} references, if that can be read. */
  public @Nullable TableColumn findReference(TableColumn column) throws SQLException {
    List<List<KeyPart>> keys = listForeignKeys(column);
    return keys.isEmpty() ? null : findVisibleColumn(getParent(keys.getFirst(), column));
  }

  /** A view that replaces a table under its name inherits the foreign keys that point to it. */
  TableColumn findVisibleColumn(TableColumn parent) throws SQLException {
    StoredTable visible = tables.findTable(parent.table().name());
    TableColumn replacement =
        visible == null ? null : StoredTables.findColumn(visible, parent.column().name());
    return replacement != null ? replacement : parent;
  }

  static TableColumn getParent(List<KeyPart> parts, TableColumn child) {
    return parts.stream()
        .filter(part -> part.child().equals(child))
        .findFirst()
        .orElseThrow()
        .parent();
  }

  /** Returns the parts of each readable foreign key on {@code column}, the shortest key first. */
  List<List<KeyPart>> listForeignKeys(TableColumn column) throws SQLException {
    TableColumn declared = references.get(column);
    if (declared != null) {
      return List.of(List.of(new KeyPart(column, declared)));
    }
    List<List<KeyPart>> keys = new ArrayList<>();
    for (StoredTable.ForeignKey key : column.table().listForeignKeys(column.column().name())) {
      keys.add(listKeyParts(column, key));
    }
    keys.removeIf(List::isEmpty);
    return keys;
  }

  /** Returns none if a part of {@code key} cannot be read. */
  private List<KeyPart> listKeyParts(TableColumn column, StoredTable.ForeignKey key)
      throws SQLException {
    StoredTable parentTable = tables.findStoredTable(key.table());
    if (parentTable == null) {
      return List.of();
    }
    List<String> parentNames =
        key.parentColumns().isEmpty() ? parentTable.primaryKey() : key.parentColumns();
    List<KeyPart> parts = new ArrayList<>();
    for (int index = 0; index < key.columns().size(); index++) {
      TableColumn child = StoredTables.findColumn(column.table(), key.columns().get(index));
      TableColumn parent =
          index < parentNames.size()
              ? StoredTables.findColumn(parentTable, parentNames.get(index))
              : null;
      if (child == null || parent == null) {
        return List.of();
      }
      parts.add(new KeyPart(child, parent));
    }
    return parts;
  }
}
