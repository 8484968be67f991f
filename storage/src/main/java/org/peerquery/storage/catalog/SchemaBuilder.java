package org.peerquery.storage.catalog;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.peerquery.model.Column;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Layout;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Table;
import org.peerquery.model.ValueType;
import org.peerquery.storage.config.ColumnSettings;
import org.peerquery.storage.config.ColumnSettings.ColumnKey;
import org.peerquery.storage.config.PeerConfig;
import org.peerquery.storage.config.PeerConfig.Name;

/** Applies {@code peer.yaml} to the tables of a database. Used once. */
final class SchemaBuilder {
  private final PeerConfig config;
  private final SchemaReader reader;
  private final Consumer<PeerQueryException> errorHandler;
  private final StoredTables storedTables;
  private final SortedMap<String, StoredTable> published = new TreeMap<>();
  private final Set<String> withheldNames = new HashSet<>();
  private final ColumnSettings settings = new ColumnSettings();
  private final ColumnClassifier classifier;

  /**
   * If {@code errorHandler} returns, the table at fault is withheld. Publishing it without a
   * setting that no longer applies, as after a column was renamed, could give wrong answers.
   */
  SchemaBuilder(PeerConfig config, SchemaReader reader, Consumer<PeerQueryException> errorHandler)
      throws SQLException {
    this.config = config;
    this.reader = reader;
    this.errorHandler = errorHandler;
    this.storedTables = new StoredTables(reader);
    this.classifier = new ColumnClassifier(storedTables, settings);
  }

  Schema buildSchema(long digest) throws SQLException {
    collectTables();
    collectSettings();
    published.keySet().removeAll(withheldNames);
    List<Table> tables = new ArrayList<>();
    List<PublishedTable> publishedTables = new ArrayList<>();
    for (StoredTable table : published.values()) {
      List<Column> columns = new ArrayList<>();
      List<PublishedColumn> publishedColumns = new ArrayList<>();
      for (StoredColumn stored : table.columns()) {
        PublishedColumn column = settings.publishColumn(table, stored);
        StoredTable.Reference reference = table.foreignKeys().get(stored.name());
        publishedColumns.add(column);
        columns.add(
            new Column(
                stored.name(),
                column.type(),
                classifier.classifyColumn(table, stored).local(),
                column.isUnique(),
                stored.indexed(),
                reference == null
                    ? null
                    : StoredTables.findName(published.keySet(), reference.table())));
      }
      publishedTables.add(
          new PublishedTable(
              tables.size(),
              table.view(),
              table.fromSql(),
              List.copyOf(publishedColumns),
              table.signature()));
      tables.add(new Table(table.name(), columns));
    }
    Layout layout = new Layout(tables);
    return new Schema(digest, layout, layout.computeFingerprint(), List.copyOf(publishedTables));
  }

  private void collectTables() throws SQLException {
    List<String> storedNames = storedTables.getNames();
    List<Name> listed = config.tables();
    for (Name name :
        listed != null ? listed : storedNames.stream().map(text -> new Name(text, 1)).toList()) {
      String storedName = StoredTables.findName(storedNames, name.text());
      if (storedName == null) {
        reportError(
            name,
            "the database has no table `"
                + name.text()
                + "`. It has: "
                + String.join(", ", storedNames)
                + ".");
        continue;
      }
      try {
        published.put(storedName, storedTables.getTable(storedName));
      } catch (SQLException e) {
        reportInvalidSql(name, e, "Repair it, or leave it out of `tables`.");
      }
    }
    for (Map.Entry<Name, String> view : config.views().entrySet()) {
      Name name = view.getKey();
      if (StoredTables.findName(published.keySet(), name.text()) != null) {
        reportError(
            name,
            "the view `"
                + name.text()
                + "` has the name of a published table. Rename the view, or leave the table out of `tables`.");
        withheldNames.add(StoredTables.findName(published.keySet(), name.text()));
        continue;
      }
      try {
        published.put(name.text(), reader.describeView(name.text(), view.getValue()));
      } catch (SQLException e) {
        reportInvalidSql(name, e, "A view is one SELECT with distinct column names.");
      }
    }
  }

  private void collectSettings() throws SQLException {
    for (Name name : config.local()) {
      putSetting(settings.localOverrides(), name, true);
    }
    for (Name name : config.shared()) {
      putSetting(settings.localOverrides(), name, false);
    }
    for (Map.Entry<Name, ValueType> entry : config.types().entrySet()) {
      putSetting(settings.types(), entry.getKey(), entry.getValue());
    }
    for (Map.Entry<Name, List<String>> entry : config.nullValues().entrySet()) {
      putSetting(settings.nullValues(), entry.getKey(), entry.getValue());
    }
    for (StoredTable table : published.values()) {
      for (StoredColumn column : table.columns()) {
        if (settings.findType(table, column) == null) {
          String name = table.name() + "." + column.name();
          withheldNames.add(table.name());
          errorHandler.accept(
              new PeerQueryException(
                  ErrorCode.INVALID_CONFIGURATION,
                  "%s: the database reports no type for `%s`. Add one, as in `types: {%s: text}`."
                      .formatted(config.file(), name, name)));
        }
      }
    }
  }

  /** Tries each dot as the separator, since a table or column name can contain one. */
  private <T> void putSetting(Map<ColumnKey, T> valuesByColumn, Name name, T value)
      throws SQLException {
    String text = name.text();
    StoredTable table = null;
    for (int dot = text.indexOf('.'); dot >= 0; dot = text.indexOf('.', dot + 1)) {
      String publishedName = StoredTables.findName(published.keySet(), text.substring(0, dot));
      StoredTable candidate =
          publishedName != null
              ? published.get(publishedName)
              : storedTables.findTable(text.substring(0, dot));
      if (candidate == null) {
        continue;
      }
      table = candidate;
      StoredColumn column = StoredTables.findColumn(table, text.substring(dot + 1));
      if (column != null) {
        T previous = valuesByColumn.put(new ColumnKey(table.name(), column.name()), value);
        if (previous != null && !previous.equals(value)) {
          reportError(name, "`" + text + "` has two conflicting settings. Remove one.");
        }
        return;
      }
    }
    if (table == null) {
      reportError(name, "`" + text + "` names no table or view. Write `table.column`.");
    } else {
      withheldNames.add(table.name());
      reportError(
          name,
          "there is no column `"
              + text
              + "`. `"
              + table.name()
              + "` has: "
              + String.join(", ", StoredTables.listColumnNames(table))
              + ".");
    }
  }

  /** Rethrows a transient failure, which must not remove a table from the layout. */
  private void reportInvalidSql(Name name, SQLException cause, String remedy) throws SQLException {
    if (!reader.isInvalidSql(cause)) {
      throw cause;
    }
    reportError(
        name,
        "the database cannot read `" + name.text() + "`: " + cause.getMessage() + ". " + remedy);
  }

  private void reportError(Name name, String message) {
    errorHandler.accept(PeerConfig.createError(config.file(), name.line(), message));
  }
}
