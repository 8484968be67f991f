package org.peerquery.storage.connector.server;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import org.peerquery.storage.connector.Jdbc;

/**
 * The settings of one PostgreSQL connection. It reads as a new session of its role does, but
 * without the limits that shorten a result with no error (journal/server-settings.md). The driver
 * replaces {@code TimeZone} and {@code DateStyle} at its login, so this finds their values.
 */
final class PostgresSettings {
  /** Selects each {@code setting} that a new connection gets from its role or database. */
  private static final String ROLE_SETTINGS_CLAUSES =
      "FROM pg_db_role_setting, unnest(setconfig) AS setting WHERE setrole IN (0, quote_ident(session_user)::regrole::oid)"
          + " AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))";

  /** The select list of the last two arguments of {@link #isOutdated}. */
  static final String STATE_SQL =
      "ARRAY(SELECT setting "
          + ROLE_SETTINGS_CLAUSES
          + " ORDER BY setrole, setdatabase, 1)::text, (extract(epoch FROM pg_conf_load_time()) * 1000000)::int8";

  /**
   * A select list that configures a transaction, with {@link #getParameters}. Behind a pooler, the
   * next transaction may have another session, so no session is configured. The dialect compares
   * the names of types, which {@code quote_all_identifiers} would change.
   */
  static final String APPLY_SQL =
      "set_config('TimeZone', ?, true), set_config('DateStyle', ?, true), set_config('extra_float_digits', '3', true),"
          + " set_config('gin_fuzzy_search_limit', '0', true), set_config('quote_all_identifiers', 'off', true)";

  private static final String ROLE_VALUE_SQL =
      "SELECT split_part(setting, '=', 2) "
          + ROLE_SETTINGS_CLAUSES
          + " AND split_part(setting, '=', 1) = ? ORDER BY setrole DESC, setdatabase DESC LIMIT 1";

  /**
   * The server's time zone, unless the driver's parameters reached the session's login, as the
   * source of its DateStyle shows. A pooler logs in without them, and tells its clients the zone of
   * its first login for as long as it runs.
   */
  private static final String POOLED_TIME_ZONE_SQL =
      "SELECT reset_val FROM pg_settings WHERE name = 'TimeZone'"
          + " AND NOT EXISTS (SELECT FROM pg_settings WHERE name = 'DateStyle' AND source = 'client')";

  /** The driver's {@code ISO} leaves the server's order of day, month and year in this value. */
  private static final String SERVER_DATE_STYLE_SQL =
      "SELECT reset_val FROM pg_settings WHERE name = 'DateStyle'";

  private final Properties connectionProperties;
  private final boolean isDirect;
  private final String roleSettings;
  private final String timeZone;
  private final String dateStyle;

  /** The server's latest load of its configuration, after which the values were read. */
  private long configLoadMicros;

  /**
   * @param connectionProperties those of the new {@code connection}, with the parameters of its URL
   * @param isDirect whether no pooler is in between
   */
  PostgresSettings(Connection connection, Properties connectionProperties, boolean isDirect)
      throws SQLException {
    this.connectionProperties = connectionProperties;
    this.isDirect = isDirect;
    String[] state = Jdbc.queryRows(connection, "SELECT " + STATE_SQL).getFirst();
    roleSettings = state[0];
    configLoadMicros = Long.parseLong(state[1]);
    timeZone = readTimeZone(connection);
    dateStyle = readDateStyle(connection);
  }

  String[] getParameters() {
    return new String[] {timeZone, dateStyle};
  }

  String getTimeZone() {
    return timeZone;
  }

  /**
   * Returns whether a new connection could read other rows than {@code connection}. After a reload
   * of the configuration, a direct one cannot read the server's {@code DateStyle}. Behind a pooler
   * each session reports another time for that reload, so only other values count.
   */
  boolean isOutdated(Connection connection, String currentRoleSettings, long currentLoadMicros)
      throws SQLException {
    if (!currentRoleSettings.equals(roleSettings)) {
      return true;
    }
    if (currentLoadMicros > configLoadMicros) {
      if (isDirect
          || !readTimeZone(connection).equals(timeZone)
          || !readDateStyle(connection).equals(dateStyle)) {
        return true;
      }
      configLoadMicros = currentLoadMicros;
    }
    return false;
  }

  private String readTimeZone(Connection connection) throws SQLException {
    List<String> zones = Jdbc.queryColumn(connection, ROLE_VALUE_SQL, "TimeZone");
    if (zones.isEmpty() && !isDirect) {
      zones = Jdbc.queryColumn(connection, POOLED_TIME_ZONE_SQL);
    }
    return zones.isEmpty()
        ? PostgresTimeZones.readServerZone(connection, connectionProperties)
        : zones.getFirst();
  }

  /** Keeps the output format ISO, since the driver closes a connection with any other. */
  private static String readDateStyle(Connection connection) throws SQLException {
    String order =
        findFieldOrder(String.join("", Jdbc.queryColumn(connection, ROLE_VALUE_SQL, "DateStyle")));
    return "ISO, "
        + (order != null
            ? order
            : findFieldOrder(Jdbc.queryColumn(connection, SERVER_DATE_STYLE_SQL).getFirst()));
  }

  /** Returns the order of day, month and year that {@code style} sets, or null if it sets none. */
  private static @Nullable String findFieldOrder(String style) {
    String order = null;
    for (String word : style.toUpperCase(Locale.ROOT).split("\\W+", -1)) {
      if (word.equals("YMD")) {
        order = "YMD";
      } else if (word.matches("MDY|US|NONEURO.*")) {
        order = "MDY";
      } else if (word.matches("DMY|EURO.*") || (word.equals("GERMAN") && order == null)) {
        order = "DMY";
      }
    }
    return order;
  }
}
