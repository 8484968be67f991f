package org.peerquery.storage.catalog;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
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
  final Set<String> namedTables = new HashSet<>();
  final Set<TableColumn> namedColumns = new HashSet<>();

  private final StoredTables tables;

  public Settings(StoredTables tables) {
    this.tables = tables;
  }

  public @Nullable ValueType findType(TableColumn column) {
    ValueType override = types.get(column);
    return override != null ? override : column.column().type();
  }

  public List<String> getPrimaryKey(StoredTable table) {
    return primaryKeys.getOrDefault(table, table.primaryKey());
  }

  /** Returns the column that a foreign key on {@code column} references, if that can be read. */
  public @Nullable TableColumn findReference(TableColumn column) throws SQLException {
    for (KeyPart part : listKeyParts(column)) {
      if (part.child().equals(column)) {
        // A view that replaces a table under its name inherits the foreign keys that point to it.
        StoredTable visible = tables.findTable(part.parent().table().name());
        TableColumn replacement =
            visible == null
                ? null
                : StoredTables.findColumn(visible, part.parent().column().name());
        return replacement != null ? replacement : part.parent();
      }
    }
    return null;
  }

  /** Returns all parts of the foreign key on {@code column}, or none if one cannot be read. */
  List<KeyPart> listKeyParts(TableColumn column) throws SQLException {
    TableColumn declared = references.get(column);
    if (declared != null) {
      return List.of(new KeyPart(column, declared));
    }
    StoredTable.ForeignKey key = column.table().findForeignKey(column.column().name());
    StoredTable parentTable = key == null ? null : tables.findStoredTable(key.table());
    if (key == null || parentTable == null) {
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
