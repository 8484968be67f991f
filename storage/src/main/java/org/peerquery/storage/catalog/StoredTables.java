package org.peerquery.storage.catalog;

import java.sql.SQLException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Values;

/** Finds a database's tables and columns by name, ignoring case. It describes each table once. */
public final class StoredTables {
  private final SchemaReader reader;
  private final List<String> storedNames;
  private final Map<String, StoredTable> storedTables = new HashMap<>();
  private final Map<String, StoredTable> views = new HashMap<>();

  public StoredTables(SchemaReader reader) throws SQLException {
    this.reader = reader;
    this.storedNames = reader.listTables().stream().sorted().toList();
  }

  public List<String> getNames() {
    return storedNames;
  }

  /** Makes {@link #findTable} prefer {@code view} to a stored table of the same name. */
  void addView(StoredTable view) {
    views.put(view.name(), view);
  }

  @Nullable StoredTable findTable(String name) throws SQLException {
    String viewName = findName(views.keySet(), name);
    return viewName != null ? views.get(viewName) : findStoredTable(name);
  }

  /** Returns null also for a table whose definition or privileges keep it from being read. */
  @Nullable StoredTable findStoredTable(String name) throws SQLException {
    String storedName = findName(storedNames, name);
    try {
      return storedName == null ? null : getTable(storedName);
    } catch (SQLException e) {
      if (!reader.isInvalidSql(e)) {
        throw e;
      }
      return null;
    }
  }

  public StoredTable getTable(String storedName) throws SQLException {
    StoredTable table = storedTables.get(storedName);
    if (table == null) {
      table = reader.describeTable(storedName);
      storedTables.put(storedName, table);
    }
    return table;
  }

  public static @Nullable TableColumn findColumn(StoredTable table, String name) {
    List<String> names = listColumnNames(table);
    String found = findName(names, name);
    return found == null ? null : new TableColumn(table, table.columns().get(names.indexOf(found)));
  }

  public static List<String> listColumnNames(StoredTable table) {
    return table.columns().stream().map(StoredColumn::name).toList();
  }

  /** Prefers the exact spelling, since a server can hold names that differ only in case. */
  public static @Nullable String findName(Collection<String> names, String name) {
    if (names.contains(name)) {
      return name;
    }
    String normalized = Values.normalizeText(name);
    return names.stream()
        .filter(candidate -> Values.normalizeText(candidate).equalsIgnoreCase(normalized))
        .findFirst()
        .orElse(null);
  }
}
