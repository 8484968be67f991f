package org.peerquery.storage.catalog;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ValueType;
import org.peerquery.storage.config.PeerConfig.Name;
import org.peerquery.storage.connector.ProbeMethod;

/**
 * The declarations of {@code peer.yaml}, resolved against a database. Each getter falls back to
 * what the database declares. {@link SettingsResolver} fills the fields.
 */
public final class Settings {
  final Map<TableColumn, Boolean> localOverrides = new HashMap<>();
  final Map<TableColumn, Name> peerScoped = new HashMap<>();
  final Map<TableColumn, ValueType> types = new HashMap<>();
  final Map<TableColumn, List<String>> nullValues = new HashMap<>();
  final Map<TableColumn, TableColumn> references = new HashMap<>();
  final Map<TableColumn, Object> defaults = new HashMap<>();
  final Map<StoredTable, List<String>> primaryKeys = new IdentityHashMap<>();
  final Map<StoredTable, List<String>> records = new IdentityHashMap<>();
  final Map<StoredTable, Name> codeTables = new IdentityHashMap<>();
  final Map<StoredTable, String> links = new IdentityHashMap<>();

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
    TableColumn declared = references.get(column);
    StoredTable.Reference reference = column.table().foreignKeys().get(column.column().name());
    if (declared != null || reference == null) {
      return declared;
    }
    // A view that replaces a table under its name inherits the foreign keys that point to it.
    StoredTable stored = tables.findStoredTable(reference.table());
    StoredTable visible = tables.findTable(reference.table());
    List<String> key = stored == null ? List.of() : stored.primaryKey();
    String name =
        reference.column() != null || reference.keyIndex() >= key.size()
            ? reference.column()
            : key.get(reference.keyIndex());
    if (name == null || stored == null || visible == null) {
      return null;
    }
    TableColumn parent = StoredTables.findColumn(visible, name);
    return parent != null ? parent : StoredTables.findColumn(stored, name);
  }

  public PublishedTable publishTable(int tableIndex, StoredTable table) {
    return new PublishedTable(
        tableIndex,
        table.view(),
        table.fromSql(),
        table.columns().stream()
            .map(column -> publishColumn(new TableColumn(table, column)))
            .toList(),
        table.signature());
  }

  private PublishedColumn publishColumn(TableColumn column) {
    ValueType type = Objects.requireNonNull(findType(column));
    Set<Object> values = new HashSet<>();
    for (String text : nullValues.getOrDefault(column, List.of())) {
      Object value = StoredValues.convertValue(text, type);
      if (value != null) {
        values.add(value);
      }
    }
    StoredColumn stored = column.column();
    return new PublishedColumn(
        stored, type, Set.copyOf(values), ProbeMethod.findMethod(stored.storage(), type));
  }
}
