package org.peerquery.storage.connector.server;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.peerquery.storage.connector.Jdbc;
import org.peerquery.storage.connector.SourceChanges;

/**
 * The functions that a view or policy of PostgreSQL may call, and the tables that they name. The
 * server binds the names in a function when it runs, and records no dependency on them.
 *
 * @param sql the definitions of the functions, and of the views that those name
 */
record FunctionSources(String sql, List<ViewSource> sources) {
  static final FunctionSources NONE = new FunctionSources("", List.of());

  /** The functions of extensions name no table of the member. */
  private static final String FUNCTION_CLAUSES =
      """
      FROM pg_proc p WHERE p.oid >= 16384 AND prokind = 'f' AND prorettype NOT IN ('trigger'::regtype, 'event_trigger'::regtype)
        AND NOT pg_is_other_temp_schema(pronamespace)
        AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_proc'::regclass AND objid = p.oid AND deptype = 'e')
      """;

  /** Follows the names in the SQL of the parameter through views, policies and functions. */
  private static final String DEFINITIONS_SQL =
      """
      WITH RECURSIVE object (name, oid, kind) AS MATERIALIZED (
          SELECT relname, oid, 'view' FROM pg_class WHERE oid >= 16384 AND relkind = 'v' AND relpersistence <> 't'
          UNION ALL SELECT relname, p.oid, 'policy' FROM pg_policy p JOIN pg_class c ON c.oid = polrelid
          UNION ALL SELECT name, f.oid, 'function' FROM (SELECT p.oid, proname %s) AS f,
            LATERAL (SELECT proname UNION SELECT oprname FROM pg_operator WHERE oid >= 16384 AND oprcode = f.oid) AS names (name)),
        code (sql, in_function) AS (
          SELECT ?::text COLLATE "C", false
          UNION SELECT CASE kind WHEN 'view' THEN pg_get_viewdef(oid) WHEN 'function' THEN pg_get_functiondef(oid)
              ELSE (SELECT pg_get_expr(polqual, polrelid) FROM pg_policy p WHERE p.oid = object.oid) END COLLATE "C", in_function OR kind = 'function'
            FROM (SELECT lower(sql) AS sql, in_function FROM code OFFSET 0) AS code JOIN object ON %s)
      SELECT sql FROM code WHERE in_function AND sql IS NOT NULL ORDER BY 1
      """
          .formatted(FUNCTION_CLAUSES, PostgresRowSecurity.NAME_OCCURS_SQL);

  /**
   * Selects a statement for each table that the SQL of the parameter names, and each descendant.
   * Those include the tables that the role cannot read, which {@link #sources} omit.
   */
  private static final String LOCK_STATEMENTS_SQL =
      """
      WITH RECURSIVE code AS MATERIALIZED (SELECT lower(?::text) COLLATE "C" AS sql),
        family (oid) AS (
          SELECT c.oid FROM code, (SELECT oid, relnamespace, relname AS name FROM pg_class WHERE oid >= 16384 AND relkind IN ('r', 'p', 'm', 'f')) AS c
            WHERE %1$s AND (pg_table_is_visible(c.oid) OR (SELECT %1$s FROM (SELECT nspname AS name FROM pg_namespace WHERE oid = c.relnamespace) AS n))
          UNION SELECT inhrelid FROM pg_inherits, family WHERE inhparent = family.oid)
      SELECT format('PREPARE peerquery_lock AS SELECT FROM %%I.%%I; DEALLOCATE peerquery_lock', nspname, relname)
      FROM family JOIN pg_class c USING (oid) JOIN pg_namespace n ON n.oid = relnamespace
      WHERE relpersistence <> 't' AND has_schema_privilege(n.oid, 'USAGE') ORDER BY c.oid
      """
          .formatted(PostgresRowSecurity.NAME_OCCURS_SQL);

  /** The handlers of other languages are not recognized, so each such function may have one. */
  private static final Pattern ERROR_HANDLER =
      Pattern.compile(
          "(?is)\\bEXCEPTION\\b.*\\bWHEN\\b|\\n LANGUAGE (?!(sql|plpgsql|c|internal)\\n)");

  static FunctionSources readSources(Connection connection, Dialect dialect, String fromSql)
      throws SQLException {
    if (Jdbc.queryRows(connection, "SELECT 1 " + FUNCTION_CLAUSES + " LIMIT ?::int", "1")
        .isEmpty()) {
      return NONE;
    }
    Savepoint savepoint = connection.setSavepoint();
    String sql = String.join("\n", Jdbc.queryColumn(connection, DEFINITIONS_SQL, fromSql));
    // Releases the locks that the definitions of views took.
    connection.rollback(savepoint);
    connection.releaseSavepoint(savepoint);
    return sql.isEmpty()
        ? NONE
        : new FunctionSources(sql, ViewSource.readSources(connection, dialect, sql));
  }

  boolean canCatchErrors() {
    return ERROR_HANDLER.matcher(sql).find();
  }

  /**
   * Locks the tables and their descendants. Unlike {@code LOCK TABLE}, the parsing of a query needs
   * no privilege but that on the schema, and accepts materialized views and foreign tables.
   */
  void lockTables(Connection connection) throws SQLException {
    List<String> statements = Jdbc.queryColumn(connection, LOCK_STATEMENTS_SQL, sql);
    if (!statements.isEmpty()) {
      Jdbc.executeSql(connection, String.join("; ", statements));
    }
  }

  Map<String, List<String>> getColumnsBySource() {
    Map<String, List<String>> columnsBySource = new TreeMap<>();
    sources.forEach(source -> columnsBySource.put(source.getKey(), source.columns()));
    return columnsBySource;
  }

  /** Returns whether a function may have had another meaning with those columns. */
  boolean canRebindFunction(Map<String, List<String>> earlierColumnsBySource) {
    SourceChanges changes = new SourceChanges(getColumnsBySource(), earlierColumnsBySource);
    List<String> changedKeys = changes.listChangedSources();
    return changes.canRebindView(sql)
        || sources.stream()
            .anyMatch(source -> changedKeys.contains(source.getKey()) && canReadRow(source));
  }

  /**
   * Returns false only if there is no wildcard, and each use of the table or of its alias follows
   * {@code FROM} or {@code JOIN} or qualifies one of its columns.
   */
  private boolean canReadRow(ViewSource source) {
    Pattern declaration =
        Pattern.compile(
            "(?iU)\\b(?:FROM|JOIN)\\s+(?:\"?\\w+\"?\\.)?\"?%s\\b\"?(?:\\s+(?:AS\\s+)?(?!(?:WHERE|ON|USING|JOIN|LEFT|RIGHT|FULL|INNER|CROSS|GROUP|ORDER|LIMIT|UNION|INTO|LOOP)\\b)\"?(\\w+))?"
                .formatted(Pattern.quote(source.table())));
    List<String> names = new ArrayList<>(List.of(source.table()));
    declaration
        .matcher(sql)
        .results()
        .map(match -> match.group(1))
        .filter(Objects::nonNull)
        .forEach(names::add);
    Pattern rowUse =
        Pattern.compile(
            "(?iU)(?<!\\w)(?:%s)(?!\\w)(?!\"?\\.\"?(?:%s)(?!\\w))"
                .formatted(formatAlternatives(names), formatAlternatives(source.columns())));
    return SourceChanges.hasWildcard(sql)
        || rowUse.matcher(declaration.matcher(sql).replaceAll(" ")).find();
  }

  private static String formatAlternatives(List<String> names) {
    return names.stream().map(Pattern::quote).collect(Collectors.joining("|"));
  }
}
