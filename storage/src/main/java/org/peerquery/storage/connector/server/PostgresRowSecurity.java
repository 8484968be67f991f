package org.peerquery.storage.connector.server;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.ArrayList;
import java.util.List;
import org.peerquery.storage.connector.Jdbc;

/**
 * Finds the tables that PostgreSQL reads as empty, with no error, because they have row-level
 * security and no policy for the reading role. A policy that applies is the owner's choice.
 */
final class PostgresRowSecurity {
  private static final String INSUFFICIENT_PRIVILEGE_STATE = "42501";

  /**
   * Follows the relation in the parameter through stored views, each of which reads as its owner
   * unless it has {@code security_invoker}. A name in the SQL of a view need not be a table that it
   * reads, so only a locked relation counts.
   */
  private static final String DENIED_TABLE_SQL =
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
      SELECT c.relname, a.rolname FROM access JOIN pg_class c ON c.oid = relation JOIN pg_roles a ON a.oid = reader
      WHERE c.relrowsecurity AND NOT (a.rolsuper OR a.rolbypassrls) AND (c.relforcerowsecurity OR NOT pg_has_role(reader, c.relowner, 'USAGE'))
        AND NOT EXISTS (SELECT FROM pg_policy p, unnest(p.polroles) AS grantee
          WHERE p.polrelid = c.oid AND p.polpermissive AND p.polcmd IN ('r', '*') AND p.polqual IS NOT NULL
            AND CASE WHEN grantee = 0 THEN true ELSE pg_has_role(reader, grantee, 'USAGE') END)
      ORDER BY 1, 2
      """;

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
    if (!denied.isEmpty() && isUnderRowSecurity(connection, fromSql)) {
      throw new SQLException(
          "row-level security hides all rows of `%s`, which has no policy for SELECT by the role `%s`"
              .formatted(denied.getFirst()[0], denied.getFirst()[1]),
          INSUFFICIENT_PRIVILEGE_STATE);
    }
  }

  /** An empty {@code schema} stands for the search path. */
  private static List<String[]> listDeniedTables(Connection connection, String schema, String name)
      throws SQLException {
    return Jdbc.queryRows(connection, DENIED_TABLE_SQL, name, schema, schema);
  }

  /**
   * Tells an alias from the table of that name, which a stored view may have locked as its owner.
   */
  private static boolean isUnderRowSecurity(Connection connection, String fromSql)
      throws SQLException {
    Savepoint savepoint = connection.setSavepoint();
    boolean isRefused = false;
    try {
      Jdbc.executeSql(
          connection, "SET LOCAL row_security = off; SELECT FROM " + fromSql + " LIMIT 0");
    } catch (SQLException e) {
      isRefused = INSUFFICIENT_PRIVILEGE_STATE.equals(e.getSQLState());
      if (!isRefused) {
        throw e;
      }
    }
    connection.rollback(savepoint);
    return isRefused;
  }
}
