package org.peerquery.storage.connector.server;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.storage.connector.Jdbc;

/**
 * Finds the tables that PostgreSQL reads as empty, with no error, because they have row-level
 * security and no policy for the reading role. A policy that applies is the owner's choice.
 */
final class PostgresRowSecurity {
  private static final String INSUFFICIENT_PRIVILEGE_STATE = "42501";

  /** Tests whether the lower-case text {@code sql} has {@code name} as a word. */
  static final String NAME_OCCURS_SQL =
      "CASE WHEN strpos(sql, replace(lower(name), '\"', '\"\"')) > 0 THEN name !~ '^[A-Za-z0-9_]+$' OR sql ~ ('(^|[^a-z0-9_])' || lower(name) || '($|[^a-z0-9_])') ELSE false END";

  /** Selects the tables of {@code access (relation, reader)} that hide all rows from that role. */
  private static final String DENIED_ACCESS_SQL =
      """
      SELECT c.relname, a.rolname, c.oid FROM access JOIN pg_class c ON c.oid = relation JOIN pg_roles a ON a.oid = reader
      WHERE c.relrowsecurity AND NOT (a.rolsuper OR a.rolbypassrls) AND (c.relforcerowsecurity OR NOT pg_has_role(reader, c.relowner, 'USAGE'))
        AND NOT EXISTS (SELECT FROM pg_policy p, unnest(p.polroles) AS grantee
          WHERE p.polrelid = c.oid AND p.polpermissive AND p.polcmd IN ('r', '*') AND p.polqual IS NOT NULL
            AND CASE WHEN grantee = 0 THEN true ELSE pg_has_role(reader, grantee, 'USAGE') END)
      ORDER BY 1, 2
      """;

  /**
   * Follows the relation in the parameter through stored views, each of which reads as its owner
   * unless it has {@code security_invoker}. A name in the SQL of a view need not be a table that it
   * reads, so only a locked relation counts.
   */
  private static final String VIEW_ACCESS_SQL =
      """
      WITH RECURSIVE access (relation, reader) AS (
        SELECT relation, quote_ident(current_user)::regrole::oid FROM pg_locks
        WHERE pid = pg_backend_pid() AND locktype = 'relation' AND relation IN (
          SELECT c.oid FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
          WHERE c.relname = ? AND (n.nspname = ? OR (?::text = '' AND pg_table_is_visible(c.oid))))
        UNION SELECT d.refobjid, CASE WHEN (SELECT option_value::boolean FROM pg_options_to_table(v.reloptions) WHERE option_name = 'security_invoker')
            THEN quote_ident(current_user)::regrole::oid ELSE v.relowner END
          FROM access JOIN pg_class v ON v.oid = relation AND v.relkind = 'v' JOIN pg_rewrite r ON r.ev_class = v.oid AND r.ev_type = '1'
            JOIN pg_depend d ON d.classid = 'pg_rewrite'::regclass AND d.objid = r.oid AND d.refclassid = 'pg_class'::regclass AND d.refobjid <> v.oid)
      """;

  /**
   * The catalog does not record what a function reads. This follows the names in the SQL of the
   * parameter through views, operators and functions, to a superset of the tables that functions
   * read. Dynamic SQL can name any relation.
   */
  private static final String FUNCTION_ACCESS_SQL =
      """
      WITH RECURSIVE object (name, oid, kind, role) AS MATERIALIZED (
          SELECT relname, oid, CASE relkind WHEN 'v' THEN 'view' ELSE 'table' END,
            CASE WHEN (SELECT option_value::boolean FROM pg_options_to_table(reloptions) WHERE option_name = 'security_invoker') THEN NULL ELSE relowner END
          FROM pg_class WHERE oid >= 16384 AND (relkind = 'v' OR relrowsecurity)
          UNION ALL SELECT name, p.oid, 'function', CASE WHEN prosecdef THEN proowner END
          FROM pg_proc p JOIN pg_language l ON l.oid = prolang, LATERAL (SELECT proname UNION SELECT oprname FROM pg_operator WHERE oprcode = p.oid) AS names (name)
          WHERE p.oid >= 16384 AND lanname NOT IN ('c', 'internal')),
        code (sql, reader, caller, in_function) AS (
          SELECT lower(?::text COLLATE "C"), me, me, false FROM CAST(quote_ident(current_user)::regrole AS oid) AS me
          UNION SELECT lower(CASE kind WHEN 'view' THEN pg_get_viewdef(oid) ELSE pg_get_functiondef(oid) END COLLATE "C"), coalesce(role, caller),
              CASE kind WHEN 'view' THEN caller ELSE coalesce(role, caller) END, in_function OR kind = 'function'
            FROM code JOIN object ON kind <> 'table' AND (%1$s OR (kind = 'view' AND %2$s))),
        access (relation, reader) AS (
          SELECT DISTINCT oid, reader FROM code JOIN object ON kind = 'table' AND ((in_function AND %1$s) OR %2$s))
      """
          .formatted(
              NAME_OCCURS_SQL,
              "(sql ~ '(query|table|schema|database)_to_xml' OR (in_function AND sql ~ 'execute'))");

  /** The last column is 1 if a function can catch or prevent the error of {@link #findRefusal}. */
  private static final String SUSPECTS_SQL =
      "SELECT denied.*, EXISTS (SELECT FROM code WHERE sql ~ 'exception[[:space:]]+when|row_security')::int FROM (%s) AS denied"
          .formatted(DENIED_ACCESS_SQL);

  private PostgresRowSecurity() {}

  /** See {@link Dialect#checkRowSecurity}. */
  static void checkPolicies(Connection connection, Dialect dialect, String fromSql)
      throws SQLException {
    List<String[]> denied = new ArrayList<>();
    if (fromSql.startsWith("(")) {
      for (ViewSource source : ViewSource.readSources(connection, dialect, fromSql)) {
        denied.addAll(listDeniedTables(connection, source.schema(), source.table()));
      }
    } else {
      denied.addAll(listDeniedTables(connection, "", Dialect.unquoteIdentifier(fromSql)));
    }
    // The probe tells an alias from the table of that name, which a view may have locked as its
    // owner.
    if (!denied.isEmpty()
        && findRefusal(connection, "SELECT FROM " + fromSql + " LIMIT 0") != null) {
      throw createDenial(denied.getFirst());
    }
    if (!Jdbc.queryRows(connection, "SELECT 1 FROM pg_class WHERE relrowsecurity LIMIT 1")
        .isEmpty()) {
      checkFunctions(connection, fromSql);
    }
  }

  /** A view whose functions may read a denied table is evaluated to find out whether they do. */
  private static void checkFunctions(Connection connection, String fromSql) throws SQLException {
    Savepoint savepoint = connection.setSavepoint();
    List<String[]> suspects =
        Jdbc.queryRows(connection, FUNCTION_ACCESS_SQL + SUSPECTS_SQL, fromSql);
    // Releases the locks that the definitions of views took.
    connection.rollback(savepoint);
    if (suspects.isEmpty()) {
      return;
    }
    String evaluationSql =
        "SELECT count(source.*) FROM (SELECT * FROM " + fromSql + " OFFSET 0) AS source";
    String refusal = findRefusal(connection, evaluationSql);
    if (refusal == null && suspects.getFirst()[3].equals("0")) {
      return;
    }
    for (String[] suspect : suspects) {
      if (refusal != null && refusal.contains(Jdbc.quoteIdentifier(suspect[0]))) {
        throw createDenial(suspect);
      }
    }
    // The refusal may concern a table with a policy. The locks show what else the view reads.
    Jdbc.executeSql(connection, evaluationSql);
    List<String> lockedIds =
        Jdbc.queryColumn(connection, "SELECT relation FROM pg_locks WHERE pid = pg_backend_pid()");
    connection.rollback(savepoint);
    for (String[] suspect : suspects) {
      if (lockedIds.contains(suspect[2])) {
        throw createDenial(suspect);
      }
    }
  }

  private static SQLException createDenial(String[] deniedAccess) {
    return new SQLException(
        "row-level security hides all rows of `%s`, which has no policy for SELECT by the role `%s`"
            .formatted(deniedAccess[0], deniedAccess[1]),
        INSUFFICIENT_PRIVILEGE_STATE);
  }

  /** An empty {@code schema} stands for the search path. */
  private static List<String[]> listDeniedTables(Connection connection, String schema, String name)
      throws SQLException {
    return Jdbc.queryRows(connection, VIEW_ACCESS_SQL + DENIED_ACCESS_SQL, name, schema, schema);
  }

  /** Returns the server's error if row-level security applies to {@code sql}. */
  private static @Nullable String findRefusal(Connection connection, String sql)
      throws SQLException {
    Savepoint savepoint = connection.setSavepoint();
    String refusal = null;
    try {
      Jdbc.executeSql(connection, "SET LOCAL row_security = off; " + sql);
    } catch (SQLException e) {
      if (!INSUFFICIENT_PRIVILEGE_STATE.equals(e.getSQLState())) {
        throw e;
      }
      refusal = String.valueOf(e.getMessage()).lines().findFirst().orElse("");
    }
    connection.rollback(savepoint);
    return refusal;
  }
}
