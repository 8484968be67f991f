package org.peerquery.storage.connector.sqlite;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.peerquery.storage.catalog.StoredTable;
import org.peerquery.storage.catalog.StoredTables;
import org.peerquery.storage.connector.Jdbc;
import org.peerquery.storage.connector.SourceChanges;
import org.peerquery.storage.connector.SourceChanges.ColumnChange;
import org.peerquery.storage.connector.WildcardSyntax;
import org.sqlite.SQLiteConfig;
import org.sqlite.core.Codes;

/**
 * Finds the columns of a view that mean something else since its sources have gained or lost
 * columns. SQLite binds a repeated name to its first column, without an error.
 *
 * <p>The view is compiled in two empty databases, whose tables have each earlier and each current
 * column at the same position. In one, the added columns have names that the view cannot use; in
 * the other, the dropped columns have. So the bytecode differs only where a name has another
 * binding, be it in the select list, an expression, a join or a filter.
 */
final class ViewBindings {
  /** The address, the opcode and three operands. Later fields can hold names or pointers. */
  private static final int COMPARED_FIELD_COUNT = 5;

  /** The empty tables have no indexes, and a hint changes no binding. */
  private static final Pattern INDEX_HINT =
      Pattern.compile("(?iU)\\bINDEXED\\s+BY\\s+(?:\\w+|`(?:[^`]|``)+`|\\[[^\\]]+\\])");

  private final StoredTable view;
  private final Map<String, List<String>> columnsBySource = new TreeMap<>();

  /** The {@code CREATE VIEW} statements of the sources that are stored views. */
  private final Map<String, String> definitionsBySource = new HashMap<>();

  /** Takes each table for a source whose name occurs in the SQL of the view or of a source. */
  ViewBindings(Connection connection, StoredTable view) throws SQLException {
    this.view = view;
    Set<String> visitedNames = new HashSet<>();
    Deque<String> pendingNames = new ArrayDeque<>(QuotedNameChecker.listNames(view.fromSql()));
    Map<String, String[]> schemaRows = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    for (String[] row :
        Jdbc.queryRows(
            connection,
            "SELECT name, type, sql FROM sqlite_schema WHERE type IN ('table', 'view') AND name NOT LIKE 'sqlite!_%' ESCAPE '!'")) {
      schemaRows.put(row[0], row);
    }
    while (!pendingNames.isEmpty()) {
      String[] row = schemaRows.get(pendingNames.remove());
      if (row == null || !visitedNames.add(row[0])) {
        continue;
      }
      try {
        columnsBySource.put(
            row[0], Jdbc.queryColumn(connection, "SELECT name FROM pragma_table_xinfo(?)", row[0]));
      } catch (SQLException e) {
        // The view compiles, so it does not read an invalid table.
        requireInvalidSql(e);
        continue;
      }
      if (row[1].equals("view")) {
        definitionsBySource.put(row[0], row[2]);
        pendingNames.addAll(QuotedNameChecker.listNames(row[2]));
      }
    }
  }

  Map<String, List<String>> getColumnsBySource() {
    return columnsBySource;
  }

  /** Returns the view's columns that had another meaning when its sources had those columns. */
  Set<String> findReboundColumns(Map<String, List<String>> earlierColumnsBySource)
      throws SQLException {
    Set<String> rebound = new HashSet<>();
    // A stored view gets other columns from its tables, or from a new definition.
    for (boolean expandsViews : List.of(true, false)) {
      Map<String, List<String>> comparedColumns = new TreeMap<>(columnsBySource);
      if (expandsViews) {
        comparedColumns.keySet().removeAll(definitionsBySource.keySet());
      }
      SourceChanges sourceChanges = new SourceChanges(comparedColumns, earlierColumnsBySource);
      List<String> sqls = new ArrayList<>(List.of(view.fromSql()));
      if (expandsViews) {
        sqls.addAll(definitionsBySource.values());
      }
      WildcardSyntax syntax = new WildcardSyntax(sqls);
      if (sourceChanges.hasMisalignedWildcard(
          syntax, sources -> compilesWithExtraColumns(sources, expandsViews))) {
        return Set.copyOf(StoredTables.listColumnNames(view));
      }
      List<ColumnChange> changes =
          sourceChanges.listChanges().stream()
              .filter(change -> definitionsBySource.containsKey(change.source()) != expandsViews)
              .toList();
      if (changes.isEmpty()) {
        continue;
      }
      if (syntax.hasWildcardBranch() && unitesChangedColumn(changes, expandsViews)) {
        return Set.copyOf(StoredTables.listColumnNames(view));
      }
      try (Connection current = createSchema(changes, List.of(), expandsViews)) {
        if (compileColumns(current, StoredTables.listColumnNames(view)) == null) {
          // An empty table takes no arguments, and those of a UNION can now differ in width.
          if (changes.stream().anyMatch(this::repeatsName)) {
            rebound.addAll(StoredTables.listColumnNames(view));
          }
        } else if (!compareSchemas(current, changes, changes, expandsViews, rebound)) {
          // The view's SQL was edited, and needs one of the changes.
          for (ColumnChange change : changes) {
            compareSchemas(current, changes, List.of(change), expandsViews, rebound);
          }
        }
      }
    }
    return rebound;
  }

  /** Returns whether the view is valid if each of {@code sources} has one more column. */
  private boolean compilesWithExtraColumns(List<String> sources, boolean expandsViews)
      throws SQLException {
    List<ColumnChange> absentColumns =
        sources.stream().map(source -> new ColumnChange(source, "peerquery_extra", false)).toList();
    try (Connection schema = createSchema(absentColumns, List.of(), expandsViews)) {
      // SQLite checks the width of a scalar subquery only if its column is selected.
      return compileSelect(schema, "*") != null;
    }
  }

  /**
   * Returns whether a view that was valid before {@code changes} unites a changed column with an
   * unchanged one, as {@code SELECT * FROM a, b UNION SELECT * FROM b, a} does. SQLite reports the
   * type {@code BLOB} for a column whose branches have text and numeric affinity.
   */
  private boolean unitesChangedColumn(List<ColumnChange> changes, boolean expandsViews)
      throws SQLException {
    try (Connection earlier = createTypedSchema(changes, null, expandsViews);
        Connection uniform = createTypedSchema(changes, "TEXT", expandsViews);
        Connection marked = createTypedSchema(changes, "INTEGER", expandsViews)) {
      return compileSelect(earlier, "*") != null
          && !listMixedColumns(uniform).containsAll(listMixedColumns(marked));
    }
  }

  /**
   * Returns a schema whose changed columns have {@code changedType}, and all others {@code TEXT}.
   * If that is null, the tables have only their earlier columns.
   */
  private Connection createTypedSchema(
      List<ColumnChange> changes, @Nullable String changedType, boolean expandsViews)
      throws SQLException {
    return createSchema(
        expandsViews,
        source -> {
          Map<String, String> typesByColumn = new LinkedHashMap<>();
          Objects.requireNonNull(columnsBySource.get(source))
              .forEach(column -> typesByColumn.put(column, "TEXT"));
          for (ColumnChange change : changes) {
            if (change.source().equals(source)) {
              if (changedType == null && change.isAdded()) {
                typesByColumn.remove(change.column());
              } else {
                typesByColumn.put(change.column(), Objects.requireNonNullElse(changedType, "TEXT"));
              }
            }
          }
          return typesByColumn.entrySet().stream()
              .map(column -> Jdbc.quoteIdentifier(column.getKey()) + " " + column.getValue())
              .collect(Collectors.joining(", "));
        });
  }

  /** Returns the columns of type {@code BLOB} in the view, or none if it is invalid. */
  private List<String> listMixedColumns(Connection schema) throws SQLException {
    try {
      Jdbc.executeSql(
          schema, normalizeSql("CREATE VIEW peerquery_typed AS SELECT * FROM " + view.fromSql()));
      return Jdbc.queryColumn(
          schema, "SELECT name FROM pragma_table_info('peerquery_typed') WHERE type = 'BLOB'");
    } catch (SQLException e) {
      requireInvalidSql(e);
      return List.of();
    }
  }

  private boolean repeatsName(ColumnChange change) {
    return columnsBySource.entrySet().stream()
        .anyMatch(
            other ->
                !other.getKey().equals(change.source())
                    && definitionsBySource.containsKey(other.getKey())
                        == definitionsBySource.containsKey(change.source())
                    && StoredTables.findName(other.getValue(), change.column()) != null);
  }

  /**
   * Adds to {@code rebound} the columns that compile differently without {@code revertedChanges}.
   * Returns false if the view does not compile without them.
   */
  private boolean compareSchemas(
      Connection current,
      List<ColumnChange> changes,
      List<ColumnChange> revertedChanges,
      boolean expandsViews,
      Set<String> rebound)
      throws SQLException {
    try (Connection earlier = createSchema(changes, revertedChanges, expandsViews)) {
      if (compileColumns(earlier, List.of()) == null) {
        return false;
      }
      for (String column : StoredTables.listColumnNames(view)) {
        List<List<String>> bytecode = compileColumns(earlier, List.of(column));
        if (bytecode != null && !bytecode.equals(compileColumns(current, List.of(column)))) {
          rebound.add(column);
        }
      }
      return true;
    }
  }

  private Connection createSchema(
      List<ColumnChange> changes, List<ColumnChange> revertedChanges, boolean expandsViews)
      throws SQLException {
    return createSchema(
        expandsViews,
        source -> {
          List<String> columns =
              new ArrayList<>(Objects.requireNonNull(columnsBySource.get(source)));
          for (int index = 0; index < changes.size(); index++) {
            ColumnChange change = changes.get(index);
            if (change.source().equals(source)) {
              if (!change.isAdded()) {
                columns.add(change.column());
              }
              if (change.isAdded() == revertedChanges.contains(change)) {
                columns.set(columns.indexOf(change.column()), "peerquery_absent_" + index);
              }
            }
          }
          return formatNames(columns);
        });
  }

  /** {@code columnsFormatter} returns the column definitions for the name of a source. */
  private Connection createSchema(boolean expandsViews, UnaryOperator<String> columnsFormatter)
      throws SQLException {
    Connection schema = new SQLiteConfig().createConnection("jdbc:sqlite::memory:");
    try {
      for (String source : columnsBySource.keySet()) {
        String definition = expandsViews ? definitionsBySource.get(source) : null;
        try {
          Jdbc.executeSql(
              schema,
              definition != null
                  ? normalizeSql(definition)
                  : "CREATE TABLE %s (%s)"
                      .formatted(Jdbc.quoteIdentifier(source), columnsFormatter.apply(source)));
        } catch (SQLException e) {
          requireInvalidSql(e);
        }
      }
      return schema;
    } catch (SQLException e) {
      Jdbc.closeConnection(schema);
      throw e;
    }
  }

  /** Returns the bytecode that reads the view's {@code columns}, or null if that is invalid. */
  private @Nullable List<List<String>> compileColumns(Connection schema, List<String> columns)
      throws SQLException {
    return compileSelect(schema, columns.isEmpty() ? "1" : formatNames(columns));
  }

  private @Nullable List<List<String>> compileSelect(Connection schema, String columnsSql)
      throws SQLException {
    String sql = "EXPLAIN SELECT %s FROM %s".formatted(columnsSql, view.fromSql());
    try {
      return Jdbc.queryRows(schema, normalizeSql(sql)).stream()
          .map(instruction -> Arrays.asList(instruction).subList(0, COMPARED_FIELD_COUNT))
          .toList();
    } catch (SQLException e) {
      requireInvalidSql(e);
      return null;
    }
  }

  private static String normalizeSql(String sql) {
    return INDEX_HINT.matcher(QuotedNameChecker.replaceDoubleQuotes(sql)).replaceAll("");
  }

  private static String formatNames(List<String> names) {
    return names.stream().map(Jdbc::quoteIdentifier).collect(Collectors.joining(", "));
  }

  private static void requireInvalidSql(SQLException failure) throws SQLException {
    if (failure.getErrorCode() != Codes.SQLITE_ERROR) {
      throw failure;
    }
  }
}
