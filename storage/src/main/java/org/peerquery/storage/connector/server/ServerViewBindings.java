package org.peerquery.storage.connector.server;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.storage.catalog.StoredTable;
import org.peerquery.storage.catalog.StoredTables;
import org.peerquery.storage.connector.SourceChanges;
import org.peerquery.storage.connector.SourceChanges.ColumnChange;
import org.peerquery.storage.connector.WildcardSyntax;

/**
 * Finds the columns of a view of {@code peer.yaml} that mean something else since its sources have
 * gained or lost columns. A server binds the view's SQL anew in each statement.
 *
 * <p>The view is planned twice, with each changed source shadowed by a {@code WITH} query that has
 * its earlier and current columns. In one, the added columns have names that the view cannot use;
 * in the other, the dropped columns have. So the plans differ only where a name has another
 * binding.
 */
final class ServerViewBindings {
  private static final int MAX_EXTRA_COLUMNS = 100;
  private static final Pattern ROW_VALUE = Pattern.compile("\\.\\*|\\bROW\\(");
  private static final Pattern TABLE_ROW_VALUE = Pattern.compile("\\.\\*");
  private static final Pattern ROW_COUNT =
      Pattern.compile("(?iU)(?<![\\w$.])count\\s*\\(\\s*(\\w+|\"[^\"]+\")\\.\\*\\s*\\)");
  private static final Pattern NAME_COUNT =
      Pattern.compile("(?iU)(?<![\\w$.])count\\s*\\(\\s*(\\w+|\"[^\"]+\")\\s*\\)");
  private static final Pattern WITH_QUERY_START =
      Pattern.compile("(?i)\\bAS\\s*(?:MATERIALIZED\\s*)?\\((?=\\s*(?:SELECT|TABLE)\\b)");
  private static final Pattern ANY_LINE = Pattern.compile("");
  private static final Pattern SELECTED_WILDCARD =
      Pattern.compile("(?U)(?:(?:\\w++|\"[^\"]++\")\\.)*+(?<!\\()\\*");
  private static final Pattern TABLE_COMMAND = Pattern.compile("(?i)\\bTABLE\\b");
  private static final Pattern NATURAL_JOIN = Pattern.compile("(?i)\\bNATURAL\\b");
  private static final Pattern SET_OPERATOR = Pattern.compile("(?i)\\b(UNION|INTERSECT|EXCEPT)\\b");
  private static final Pattern WILDCARD = Pattern.compile("(?i)\\*\\s*(,|FROM\\b)|\\bTABLE\\b");

  /** The SQLSTATE classes of a lost connection, a lack of resources and a cancellation. */
  private static final Pattern TRANSIENT_STATE = Pattern.compile("(08|40|53|57|58|70)...|HY001");

  private static final Pattern WITH_CLAUSE_START =
      Pattern.compile("(?i)\\bWITH\\s++(?:RECURSIVE\\s++)?+(?!(?:ROLLUP|TIES|QUERY)\\b)");

  /** In MariaDB and MySQL, a {@code UNION} with this value has its type, whatever the other is. */
  private static final String LONG_BINARY_SQL = "CAST('' AS BINARY(70000))";

  private interface Probe {
    @Nullable List<String> runStatement() throws SQLException;
  }

  private final Connection connection;
  private final Dialect dialect;
  private final StoredTable view;
  private final List<ViewSource> sources;
  private final RowValueSources rowSources;

  /** Whether all sources are shadowed by constant rows, which need no privilege. */
  private boolean usesConstantRows;

  ServerViewBindings(
      Connection connection,
      Dialect dialect,
      StoredTable view,
      List<ViewSource> sources,
      RowValueSources rowSources) {
    this.rowSources = rowSources;
    this.connection = connection;
    this.dialect = dialect;
    this.view = view;
    this.sources = sources;
  }

  Map<String, List<String>> getColumnsBySource() {
    Map<String, List<String>> columnsBySource = getColumnsByNamedSource();
    columnsBySource.putAll(rowSources.columnsBySource());
    return columnsBySource;
  }

  private Map<String, List<String>> getColumnsByNamedSource() {
    Map<String, List<String>> columnsBySource = new TreeMap<>();
    sources.forEach(source -> columnsBySource.put(source.getKey(), source.columns()));
    return columnsBySource;
  }

  /** Returns the view's columns that had another meaning when its sources had those columns. */
  Set<String> findReboundColumns(Map<String, List<String>> earlierColumnsBySource)
      throws SQLException {
    SourceChanges sourceChanges =
        new SourceChanges(getColumnsByNamedSource(), earlierColumnsBySource);
    Set<String> widenedSources = rowSources.findWidenedSources(earlierColumnsBySource);
    if (!Collections.disjoint(widenedSources, rowSources.materializedSources())
        || sourceChanges.hasMisalignedWildcard(
            new WildcardSyntax(List.of(view.fromSql())), this::compilesWithExtraColumns)
        || hasWidthDependentColumn(sourceChanges.listChanges())) {
      return Set.copyOf(StoredTables.listColumnNames(view));
    }
    List<ColumnChange> changes =
        sourceChanges.listChanges().stream()
            .filter(
                change ->
                    containsPattern(NATURAL_JOIN)
                        || containsPattern(Dialect.compileNamePattern(List.of(change.column()))))
            .toList();
    Set<String> rebound = removeUnreadRowValues().findWidenedRowValues(sourceChanges.listChanges());
    if (!widenedSources.isEmpty()) {
      rebound.addAll(listColumnsWithRowValues());
    }
    if (changes.isEmpty()) {
      return rebound;
    }
    usesConstantRows =
        dialect.restrictsPlansOfStoredViews() && explainColumn(changes, List.of(), "1") == null;
    List<ColumnChange> undecidedChanges = new ArrayList<>();
    if (explainColumn(changes, List.of(), "1") == null) {
      undecidedChanges.addAll(changes);
    } else if (!comparePlans(changes, changes, rebound)) {
      // The view's SQL was edited and needs an added column, or it needs a dropped column's type.
      for (ColumnChange change : changes) {
        if (!comparePlans(changes, List.of(change), rebound) && !change.isAdded()) {
          undecidedChanges.add(change);
        }
      }
    }
    return undecidedChanges.stream().anyMatch(this::hasUnqualifiedUse)
        ? Set.copyOf(StoredTables.listColumnNames(view))
        : rebound;
  }

  /** Returns the columns whose plan has a row value, or is unavailable. */
  private List<String> listColumnsWithRowValues() throws SQLException {
    List<String> columns = new ArrayList<>();
    for (String column : StoredTables.listColumnNames(view)) {
      String columnSql = dialect.quoteIdentifier(column);
      if (hasPlanMatch(columnSql, ROW_VALUE) || !hasPlanMatch(columnSql, ANY_LINE)) {
        columns.add(column);
      }
    }
    return columns;
  }

  /**
   * Returns the bindings of a view that reads the same columns, and whose plan shows no others. It
   * has {@code count(*)} for each count of a row value, and materializes no {@code WITH} query.
   */
  private ServerViewBindings removeUnreadRowValues() throws SQLException {
    if (!dialect.hasRowValues() || sources.isEmpty() || !hasPlanMatch("*", ROW_VALUE)) {
      return this;
    }
    String fromSql = view.fromSql();
    List<String> plan = explainQuery("SELECT * FROM " + fromSql);
    for (MatchResult count : NAME_COUNT.matcher(fromSql).results().toList().reversed()) {
      // The plan stays the same only if the name is that of a table, and not of a column.
      String rowCountSql = new StringBuilder(fromSql).insert(count.end(1), ".*").toString();
      if (Objects.equals(plan, explainQuery("SELECT * FROM " + rowCountSql))) {
        fromSql = rowCountSql;
      }
    }
    fromSql = replaceIfValid(fromSql, ROW_COUNT, "count(*)");
    fromSql = replaceIfValid(fromSql, WITH_QUERY_START, "AS NOT MATERIALIZED (");
    StoredTable rewrittenView =
        new StoredTable(
            view.name(), true, fromSql, view.columns(), List.of(), List.of(), view.signature());
    return new ServerViewBindings(connection, dialect, rewrittenView, sources, rowSources);
  }

  private String replaceIfValid(String fromSql, Pattern pattern, String replacement)
      throws SQLException {
    String replacedSql = pattern.matcher(fromSql).replaceAll(replacement);
    return replacedSql.equals(fromSql) || explainQuery("SELECT * FROM " + replacedSql) == null
        ? fromSql
        : replacedSql;
  }

  /** Returns the columns that read an added column in a row value, such as {@code to_jsonb(t)}. */
  private Set<String> findWidenedRowValues(List<ColumnChange> changes) throws SQLException {
    List<ColumnChange> additions = changes.stream().filter(ColumnChange::isAdded).toList();
    Set<String> widened = new HashSet<>();
    if (additions.isEmpty() || !dialect.hasRowValues() || !hasPlanMatch("*", ROW_VALUE)) {
      return widened;
    }
    List<String> sourceKeys = additions.stream().map(ColumnChange::source).toList();
    for (String column : StoredTables.listColumnNames(view)) {
      String columnSql = dialect.quoteIdentifier(column);
      if (hasPlanMatch(columnSql, ROW_VALUE)) {
        List<String> earlierPlan =
            explainQuery(
                formatShadowedSelect(
                    columnSql, sourceKeys, source -> listEarlierColumns(source, additions)));
        if (earlierPlan == null
            ? hasPlanMatch(columnSql, TABLE_ROW_VALUE)
                || containsPattern(TABLE_ROW_VALUE)
                || containsPattern(WILDCARD)
            : !earlierPlan.equals(
                explainQuery(formatShadowedSelect(columnSql, sourceKeys, this::listColumns)))) {
          widened.add(column);
        }
      }
    }
    return widened;
  }

  private boolean hasPlanMatch(String columnSql, Pattern pattern) throws SQLException {
    List<String> plan = explainQuery("SELECT " + columnSql + " FROM " + view.fromSql());
    return plan != null
        && plan.stream().anyMatch(line -> pattern.matcher(line.replaceAll("'[^']*'::", "")).find());
  }

  private List<String> listEarlierColumns(ViewSource source, List<ColumnChange> additions) {
    return source.columns().stream()
        .filter(column -> !additions.contains(new ColumnChange(source.getKey(), column, true)))
        .map(dialect::quoteIdentifier)
        .toList();
  }

  private @Nullable List<String> explainQuery(String sql) throws SQLException {
    return runProbe(() -> dialect.explainQuery(connection, sql));
  }

  private boolean hasUnqualifiedUse(ColumnChange change) {
    return containsPattern(NATURAL_JOIN)
        || Dialect.compileNamePattern(List.of(change.column()))
            .matcher(view.fromSql())
            .results()
            .map(match -> view.fromSql().substring(0, match.start()))
            .anyMatch(prefix -> !prefix.matches("(?is).*(\\.|\\bAS +)[\"`]?"));
  }

  /**
   * Adds to {@code rebound} the columns that have another plan without {@code revertedChanges}.
   * Returns false if the view is invalid without them.
   */
  private boolean comparePlans(
      List<ColumnChange> changes, List<ColumnChange> revertedChanges, Set<String> rebound)
      throws SQLException {
    if (explainColumn(changes, revertedChanges, "1") == null) {
      return false;
    }
    for (String column : StoredTables.listColumnNames(view)) {
      String columnSql = dialect.quoteIdentifier(column);
      List<String> plan = explainColumn(changes, revertedChanges, columnSql);
      if (plan != null && !plan.equals(explainColumn(changes, List.of(), columnSql))) {
        rebound.add(column);
      }
    }
    return true;
  }

  /** Returns the plan that reads {@code columnSql} from the view, or null if there is none. */
  private @Nullable List<String> explainColumn(
      List<ColumnChange> changes, List<ColumnChange> revertedChanges, String columnSql)
      throws SQLException {
    String sql =
        formatShadowedSelect(
            columnSql,
            changes.stream().map(ColumnChange::source).toList(),
            source -> listRenamedColumns(source, changes, revertedChanges));
    List<String> plan = explainQuery(sql);
    if (plan == null) {
      return null;
    }
    // A plan can show the name of a column that nothing reads, and quotes only some names.
    String text = String.join("\n", plan);
    for (int index = 0; index < changes.size(); index++) {
      text = text.replace(formatAbsentName(index), changes.get(index).column());
    }
    return List.of(text.replace("\"", ""));
  }

  private List<String> listRenamedColumns(
      ViewSource source, List<ColumnChange> changes, List<ColumnChange> revertedChanges) {
    List<String> items = new ArrayList<>(listColumns(source));
    for (int index = 0; index < changes.size(); index++) {
      ColumnChange change = changes.get(index);
      if (change.source().equals(source.getKey())) {
        String columnSql = dialect.quoteIdentifier(change.column());
        String nameSql =
            change.isAdded() == revertedChanges.contains(change)
                ? formatAbsentName(index)
                : columnSql;
        if (change.isAdded()) {
          items.set(items.indexOf(columnSql), columnSql + " AS " + nameSql);
        } else {
          items.add("NULL AS " + nameSql);
        }
      }
    }
    return items;
  }

  private static String formatAbsentName(int index) {
    return "peerquery_absent_" + index + "_";
  }

  /**
   * The extra columns come first and have a rare type. PostgreSQL allows a list of fewer names than
   * columns, which then shows in the types of the view.
   */
  private boolean compilesWithExtraColumns(List<String> sourceKeys) throws SQLException {
    if (sourceKeys.isEmpty()) {
      return true;
    }
    List<String> signature = readSignature(sourceKeys, 0);
    if (signature == null) {
      return !containsPattern(WILDCARD)
          || !containsPattern(SET_OPERATOR)
          || acceptsWiderWildcards();
    }
    int maxWidth = sources.stream().mapToInt(source -> source.columns().size()).max().orElse(1);
    return signature.equals(readSignature(sourceKeys, Math.min(maxWidth, MAX_EXTRA_COLUMNS)));
  }

  /**
   * Returns whether the view is valid with both widths of a changed source, although a new last
   * column takes the name of another. That needs a {@code UNION} that reads the source in each
   * branch, or in PostgreSQL a list of fewer names than columns.
   */
  private boolean hasWidthDependentColumn(List<ColumnChange> changes) throws SQLException {
    List<String> sourceKeys = changes.stream().map(ColumnChange::source).distinct().toList();
    if (sourceKeys.isEmpty()
        || !(dialect.hasRowValues()
            ? containsPattern(WILDCARD)
            : new WildcardSyntax(List.of(view.fromSql())).hasWildcardBranch())) {
      return false;
    }
    List<String> signature = readSignature(sourceKeys, 0);
    Function<ViewSource, List<String>> earlierItems =
        source ->
            Stream.concat(
                    listEarlierColumns(source, changes).stream(),
                    changes.stream()
                        .filter(
                            change -> !change.isAdded() && change.source().equals(source.getKey()))
                        .map(change -> "NULL AS " + dialect.quoteIdentifier(change.column())))
                .toList();
    Function<ViewSource, List<String>> widerItems =
        source -> {
          List<String> items = new ArrayList<>(listColumns(source));
          items.add(
              listEarlierColumns(source, changes).size(),
              dialect.getPlaceholderSql() + " AS peerquery_extra_" + sources.indexOf(source));
          return items;
        };
    return signature != null
        && readSignature("1", sourceKeys, earlierItems) != null
        && (dialect.hasRowValues()
            ? !signature.equals(readSignature(formatColumnList(), sourceKeys, widerItems))
            : unitesChangedColumn(changes, sourceKeys, signature));
  }

  /**
   * Returns whether a column of {@code signature} with an unchanged name gets another type if the
   * changed columns are binary.
   */
  private boolean unitesChangedColumn(
      List<ColumnChange> changes, List<String> sourceKeys, List<String> signature)
      throws SQLException {
    List<String> markedSignature =
        readSignature(formatColumnList(), sourceKeys, source -> listMarkedColumns(source, changes));
    List<String> addedNames =
        changes.stream().filter(ColumnChange::isAdded).map(ColumnChange::column).toList();
    return markedSignature != null
        && IntStream.iterate(0, index -> index < signature.size(), index -> index + 2)
            .filter(index -> StoredTables.findName(addedNames, signature.get(index)) == null)
            .anyMatch(index -> !signature.get(index + 1).equals(markedSignature.get(index + 1)));
  }

  private List<String> listMarkedColumns(ViewSource source, List<ColumnChange> changes) {
    List<String> items = new ArrayList<>(listColumns(source));
    for (int index = 0; index < changes.size(); index++) {
      ColumnChange change = changes.get(index);
      if (change.source().equals(source.getKey())) {
        String columnSql = dialect.quoteIdentifier(change.column());
        if (change.isAdded()) {
          items.set(items.indexOf(columnSql), LONG_BINARY_SQL + " AS " + columnSql);
        } else {
          items.add(LONG_BINARY_SQL + " AS " + formatAbsentName(index));
        }
      }
    }
    return items;
  }

  /** Returns whether the view keeps its columns with an extra item before any one wildcard. */
  private boolean acceptsWiderWildcards() throws SQLException {
    if (!dialect.hasRowValues() || containsPattern(TABLE_COMMAND)) {
      return false;
    }
    String columnsSql = formatColumnList();
    for (MatchResult wildcard : SELECTED_WILDCARD.matcher(view.fromSql()).results().toList()) {
      String sql =
          "SELECT %s FROM %s LIMIT 0"
              .formatted(
                  columnsSql,
                  new StringBuilder(view.fromSql())
                      .insert(
                          wildcard.start(),
                          " " + dialect.getPlaceholderSql() + " AS peerquery_extra, "));
      if (!view.signature()
          .equals(runProbe(() -> ServerSchemaReader.readQuerySignature(connection, sql)))) {
        return false;
      }
    }
    return true;
  }

  private String formatColumnList() {
    return StoredTables.listColumnNames(view).stream()
        .map(dialect::quoteIdentifier)
        .collect(Collectors.joining(", "));
  }

  private @Nullable List<String> readSignature(List<String> sourceKeys, int extraColumnCount)
      throws SQLException {
    return readSignature(
        formatColumnList(),
        sourceKeys,
        source -> {
          List<String> items = new ArrayList<>();
          IntStream.range(0, extraColumnCount)
              .mapToObj(
                  index ->
                      "%s AS peerquery_extra_%s_%s"
                          .formatted(dialect.getPlaceholderSql(), sources.indexOf(source), index))
              .forEach(items::add);
          items.addAll(listColumns(source));
          return items;
        });
  }

  private @Nullable List<String> readSignature(
      String columnsSql, List<String> sourceKeys, Function<ViewSource, List<String>> itemsFunction)
      throws SQLException {
    String sql = formatShadowedSelect(columnsSql, sourceKeys, itemsFunction);
    return runProbe(() -> ServerSchemaReader.readQuerySignature(connection, sql + " LIMIT 0"));
  }

  private List<String> listColumns(ViewSource source) {
    return source.columns().stream().map(dialect::quoteIdentifier).toList();
  }

  /**
   * Returns a query for {@code columnsSql} of the view, in which each of {@code sourceKeys} has the
   * select list that {@code itemsFunction} gives. It is invalid if another source has the same
   * name.
   */
  private String formatShadowedSelect(
      String columnsSql,
      Collection<String> sourceKeys,
      Function<ViewSource, List<String>> itemsFunction)
      throws SQLException {
    Set<String> tableNames =
        sources.stream()
            .filter(source -> usesConstantRows || sourceKeys.contains(source.getKey()))
            .map(ViewSource::table)
            .collect(Collectors.toSet());
    StringJoiner shadows = new StringJoiner(", ");
    String fromSql = view.fromSql();
    for (ViewSource source : sources) {
      if (tableNames.contains(source.table())) {
        fromSql = source.compileQualifier().matcher(fromSql).replaceAll("");
        shadows.add(
            "%s AS %s(SELECT %s FROM %s)"
                .formatted(
                    dialect.quoteIdentifier(source.table()),
                    // A materialized query would show the columns that nothing reads.
                    dialect.hasRowValues() ? "NOT MATERIALIZED " : "",
                    String.join(", ", itemsFunction.apply(source)),
                    formatRowSource(source)));
      }
    }
    // In MariaDB, a nested WITH query does not see those of an outer clause.
    if (connection.getMetaData().getDatabaseProductVersion().contains("MariaDB")) {
      fromSql =
          WITH_CLAUSE_START
              .matcher(fromSql)
              .replaceAll("$0" + Matcher.quoteReplacement(shadows + ", "));
    }
    return "WITH %s SELECT %s FROM %s".formatted(shadows, columnsSql, fromSql);
  }

  /** The server would replace the columns of a single row with their values. */
  private String formatRowSource(ViewSource source) {
    return usesConstantRows
        ? "(SELECT %1$s UNION ALL SELECT %1$s) AS peerquery_rows"
            .formatted("'0' AS " + String.join(", '0' AS ", listColumns(source)))
        : dialect.quoteIdentifier(source.schema()) + "." + dialect.quoteIdentifier(source.table());
  }

  /** Returns null if the server refuses the statement of {@code probe}. */
  private @Nullable List<String> runProbe(Probe probe) throws SQLException {
    Savepoint savepoint = dialect.abortsTransactionOnError() ? connection.setSavepoint() : null;
    List<String> result = null;
    try {
      result = probe.runStatement();
    } catch (SQLException e) {
      if (isTransientFailure(connection, dialect, e)) {
        throw e;
      }
      if (savepoint != null) {
        connection.rollback(savepoint);
      }
    }
    if (savepoint != null) {
      connection.releaseSavepoint(savepoint);
    }
    return result;
  }

  static boolean isTransientFailure(Connection connection, Dialect dialect, SQLException failure)
      throws SQLException {
    return dialect.isCausedByWriter(failure)
        || dialect.isLockConflict(failure)
        || connection.isClosed()
        || TRANSIENT_STATE.matcher(Objects.requireNonNullElse(failure.getSQLState(), "")).matches();
  }

  private boolean containsPattern(Pattern pattern) {
    return pattern.matcher(view.fromSql()).find();
  }
}
