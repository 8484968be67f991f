package org.peerquery.storage.catalog;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Table;
import org.peerquery.model.ValueType;
import org.peerquery.storage.config.Declarations;
import org.peerquery.storage.config.PeerConfig.Name;

/** Resolves the names in {@link Declarations} against a database, and checks their values. */
final class SettingsResolver {
  /** Receives a declaration that does not fit, and the table that it concerns, if that exists. */
  interface ErrorReporter {
    void reportError(Name name, @Nullable StoredTable table, String message);
  }

  private final StoredTables tables;
  private final ErrorReporter reporter;
  private final Settings settings;

  SettingsResolver(StoredTables tables, ErrorReporter reporter) {
    this.tables = tables;
    this.reporter = reporter;
    this.settings = new Settings(tables);
  }

  Settings resolveSettings(Declarations declarations) throws SQLException {
    for (Name name : declarations.local()) {
      putSetting(settings.localOverrides, name, true);
    }
    for (Name name : declarations.shared()) {
      putSetting(settings.localOverrides, name, false);
    }
    for (Name name : declarations.peerScoped()) {
      TableColumn column = putSetting(settings.localOverrides, name, false);
      if (column != null) {
        settings.peerScoped.put(column, name);
      }
    }
    for (Map.Entry<Name, ValueType> entry : declarations.types().entrySet()) {
      putSetting(settings.types, entry.getKey(), entry.getValue());
    }
    for (Map.Entry<Name, List<String>> entry : declarations.nullValues().entrySet()) {
      putSetting(settings.nullValues, entry.getKey(), entry.getValue());
    }
    putColumnLists(settings.primaryKeys, declarations.primaryKeys());
    putColumnLists(settings.records, declarations.records());
    for (Map.Entry<Name, Name> entry : declarations.references().entrySet()) {
      putReference(entry.getKey(), entry.getValue());
    }
    for (Map.Entry<Name, String> entry : declarations.defaults().entrySet()) {
      putDefault(entry.getKey(), entry.getValue());
    }
    for (Name name : declarations.codeTables()) {
      StoredTable table = resolveTable(name);
      if (table != null) {
        settings.codeTables.put(table, name);
      }
    }
    for (Map.Entry<Name, String> entry : declarations.links().entrySet()) {
      putLink(entry.getKey(), entry.getValue());
    }
    return settings;
  }

  private <T> @Nullable TableColumn putSetting(
      Map<TableColumn, T> valuesByColumn, Name name, T value) throws SQLException {
    TableColumn column = resolveColumn(name);
    T previous = column == null ? null : valuesByColumn.put(column, value);
    if (column != null && previous != null && !previous.equals(value)) {
      reporter.reportError(
          name, column.table(), "`" + name.text() + "` has two conflicting settings. Remove one.");
    }
    return column;
  }

  private void putColumnLists(
      Map<StoredTable, List<String>> columnsByTable, Map<Name, List<Name>> entries)
      throws SQLException {
    for (Map.Entry<Name, List<Name>> entry : entries.entrySet()) {
      StoredTable table = resolveTable(entry.getKey());
      if (table == null) {
        continue;
      }
      List<String> columnNames = new ArrayList<>();
      for (Name name : entry.getValue()) {
        TableColumn column = resolveColumn(table, name);
        if (column != null && columnNames.contains(column.column().name())) {
          reporter.reportError(name, table, "`" + column + "` is listed twice. Remove one.");
        } else if (column != null) {
          columnNames.add(column.column().name());
        }
      }
      columnsByTable.put(table, List.copyOf(columnNames));
    }
  }

  private void putReference(Name childName, Name parentName) throws SQLException {
    TableColumn child = resolveColumn(childName);
    TableColumn parent = resolveColumn(parentName);
    if (child == null) {
      return;
    }
    if (parent == null || parent.equals(child)) {
      reporter.reportError(
          childName, child.table(), "`" + child + "` must reference another column that exists.");
    } else {
      settings.references.put(child, parent);
    }
  }

  private void putDefault(Name name, String text) throws SQLException {
    TableColumn column = resolveColumn(name);
    ValueType type = column == null ? null : settings.findType(column);
    if (column == null || type == null) {
      return;
    }
    Object value = StoredValues.convertValue(text, type);
    if (value == null) {
      reporter.reportError(
          name,
          column.table(),
          "the default `%s` of `%s` is not a valid %s."
              .formatted(text, column, type.getWireName()));
    } else {
      settings.defaults.put(column, value);
    }
  }

  /** Stores {@code template} with each placeholder spelled as its column's name. */
  private void putLink(Name name, String template) throws SQLException {
    StoredTable table = resolveTable(name);
    if (table == null) {
      return;
    }
    String link =
        Table.LINK_PLACEHOLDER
            .matcher(template)
            .replaceAll(
                match -> {
                  TableColumn column = resolveColumn(table, new Name(match.group(1), name.line()));
                  return column == null
                      ? ""
                      : Matcher.quoteReplacement("{" + column.column().name() + "}");
                });
    settings.links.put(table, link);
  }

  private @Nullable StoredTable resolveTable(Name name) throws SQLException {
    StoredTable table = tables.findTable(name.text());
    if (table == null) {
      reporter.reportError(name, null, "`" + name.text() + "` names no table or view.");
    } else {
      settings.namedTables.add(table.name());
    }
    return table;
  }

  private @Nullable TableColumn resolveColumn(StoredTable table, Name name) {
    TableColumn column = StoredTables.findColumn(table, name.text());
    if (column == null) {
      reportMissingColumn(name, table, table.name() + "." + name.text());
    } else {
      settings.namedColumns.add(column);
    }
    return column;
  }

  /** Tries each dot as the separator, since a table or column name can contain one. */
  private @Nullable TableColumn resolveColumn(Name name) throws SQLException {
    String text = name.text();
    StoredTable table = null;
    for (int dot = text.indexOf('.'); dot >= 0; dot = text.indexOf('.', dot + 1)) {
      StoredTable candidate = tables.findTable(text.substring(0, dot));
      if (candidate != null) {
        table = candidate;
        TableColumn column = StoredTables.findColumn(table, text.substring(dot + 1));
        if (column != null) {
          settings.namedTables.add(table.name());
          settings.namedColumns.add(column);
          return column;
        }
      }
    }
    if (table == null) {
      reporter.reportError(
          name, null, "`" + text + "` names no table or view. Write `table.column`.");
    } else {
      reportMissingColumn(name, table, text);
    }
    return null;
  }

  private void reportMissingColumn(Name name, StoredTable table, String qualifiedName) {
    reporter.reportError(
        name,
        table,
        "there is no column `%s`. `%s` has: %s."
            .formatted(
                qualifiedName,
                table.name(),
                String.join(", ", StoredTables.listColumnNames(table))));
  }
}
