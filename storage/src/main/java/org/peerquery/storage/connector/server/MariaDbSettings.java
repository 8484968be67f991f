package org.peerquery.storage.connector.server;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.peerquery.storage.connector.Jdbc;

/**
 * The variables of one MariaDB or MySQL connection. It reads as a new session of its account does,
 * but without the limits that shorten a result with no error (journal/server-settings.md).
 */
final class MariaDbSettings {
  /** What a transaction may read. Each kind lifts further limits, which makes statements slower. */
  enum SourceKind {
    TABLE,
    VIEW,
    RECURSIVE_VIEW
  }

  private static final int LOCK_TIMEOUT_SECONDS = 2;

  /** MySQL pads each key to this length, so a higher one multiplies the size of a sort. */
  private static final long VIEW_SORT_KEY_BYTES = 16 << 10;

  /** A sort fails unless its buffer holds 15 rows of keys. */
  private static final long VIEW_SORT_BUFFER_BYTES = 8 << 20;

  /** Each is set if the server has it. */
  private static final Map<String, String> PINNED_VALUES =
      Map.ofEntries(
          // Another value can close the connection after each transaction.
          Map.entry("completion_type", "0"),
          Map.entry("group_concat_max_len", String.valueOf(1 << 30)),
          // The conversion of a long IN list to a table can truncate a key.
          Map.entry("in_predicate_conversion_threshold", "0"),
          Map.entry("lock_wait_timeout", String.valueOf(LOCK_TIMEOUT_SECONDS)),
          // Finite, so that a cycle in the data ends with a warning.
          Map.entry("max_recursive_iterations", "greatest(@@max_recursive_iterations, 100000)"),
          Map.entry("show_gipk_in_create_table_and_information_schema", "1"),
          Map.entry("sql_auto_is_null", "0"),
          Map.entry("sql_notes", "0"),
          Map.entry("sql_select_limit", "18446744073709551615"),
          Map.entry("system_versioning_asof", "DEFAULT"));

  /** These give a view its meaning. A session copies their global values at its login. */
  private static final List<String> HONOURED_NAMES =
      List.of(
          "block_encryption_mode",
          "default_collation_for_utf8mb4",
          "default_regex_flags",
          "default_week_format",
          "div_precision_increment",
          "init_connect",
          "lc_time_names",
          "old_mode",
          "sql_mode",
          "time_zone",
          "windowing_use_high_precision");

  /** These change values. The other modes stay, since the SQL of a view may need their syntax. */
  private static final Set<String> REMOVED_SQL_MODES =
      Set.of(
          "PAD_CHAR_TO_FULL_LENGTH",
          "EMPTY_STRING_IS_NULL",
          "ORACLE",
          "NO_ZERO_IN_DATE",
          "TRADITIONAL");

  /**
   * Variables for one statement of MariaDB, under which it is exact or fails with {@code
   * errorCode}.
   */
  private enum StatementSetting {
    /**
     * Keeps temporary tables in memory, and fails if one moves to disk. The limit on disk allows
     * one page of up to 255 rows, and a table that exceeds this memory has at least 512.
     */
    TABLES_IN_MEMORY(
        "tmp_memory_table_size = 33554432, max_heap_table_size = 33554432, tmp_disk_table_size = 1024",
        1114),

    /** Compares whole keys, and fails if their declared length exceeds a 15th of the buffer. */
    WHOLE_SORT_KEYS("max_sort_length = 8388608, sort_buffer_size = 33554432", 1038);

    private final String assignmentsSql;
    private final int errorCode;

    StatementSetting(String assignmentsSql, int errorCode) {
      this.assignmentsSql = assignmentsSql;
      this.errorCode = errorCode;
    }
  }

  private record FailedSetting(String url, String fromSql, StatementSetting setting) {}

  private static final Set<FailedSetting> FAILED_SETTINGS = ConcurrentHashMap.newKeySet();

  private final String url;
  private final Map<String, String> loginValues = new TreeMap<>();
  private final String globalsSql;
  private final List<String> loginGlobals;
  private final boolean isMariaDb;
  private SourceKind currentKind = SourceKind.TABLE;
  private Set<StatementSetting> lastSettings = Set.of();

  /** Configures the new {@code connection}. */
  MariaDbSettings(Connection connection, String url) throws SQLException {
    this.url = url;
    String namesSql =
        Stream.of(
                PINNED_VALUES.keySet(),
                HONOURED_NAMES,
                List.of("max_sort_length", "sort_buffer_size", "tmp_memory_table_size"))
            .flatMap(Collection::stream)
            .collect(Collectors.joining("', '", "'", "'"));
    // It would apply to SHOW too.
    Jdbc.executeSql(connection, "SET sql_select_limit = " + PINNED_VALUES.get("sql_select_limit"));
    for (String[] row :
        Jdbc.queryRows(connection, "SHOW VARIABLES WHERE Variable_name IN (" + namesSql + ")")) {
      loginValues.put(row[0], row[1]);
    }
    globalsSql =
        HONOURED_NAMES.stream()
            .filter(loginValues::containsKey)
            .collect(Collectors.joining(", @@global.", "SELECT @@global.", ""));
    loginGlobals = readGlobals(connection);
    Jdbc.executeSql(connection, formatPinningSql());
    isMariaDb = connection.getMetaData().getDatabaseProductVersion().contains("MariaDB");
    // MySQL lets only a privileged account set it.
    if (isMariaDb) {
      Jdbc.executeSql(connection, "SET max_error_count = 65535");
    }
    // This optimization tests an expression of a grouping column before the rows are grouped.
    if (Jdbc.queryColumn(connection, "SELECT @@optimizer_switch")
        .getFirst()
        .contains("condition_pushdown_from_having=on")) {
      Jdbc.executeSql(connection, "SET optimizer_switch = 'condition_pushdown_from_having=off'");
    }
  }

  private String formatPinningSql() {
    String sqlMode =
        Arrays.stream(getLoginValue("sql_mode").split(","))
            .filter(mode -> !REMOVED_SQL_MODES.contains(mode))
            .collect(Collectors.joining(","));
    StringJoiner sql = new StringJoiner(", ", "SET ", "");
    sql.add("sql_mode = " + (sqlMode.isEmpty() ? "0" : "'" + sqlMode + "'"));
    loginValues.keySet().stream()
        .filter(PINNED_VALUES::containsKey)
        .forEach(name -> sql.add(name + " = " + PINNED_VALUES.get(name)));
    return sql.toString();
  }

  /** Returns whether a new connection could read other values than {@code connection}. */
  boolean hasChangedGlobals(Connection connection) throws SQLException {
    return !readGlobals(connection).equals(loginGlobals);
  }

  private List<String> readGlobals(Connection connection) throws SQLException {
    return List.of(Jdbc.queryRows(connection, globalsSql).getFirst());
  }

  /**
   * A sort takes texts for equal if their first {@code max_sort_length} bytes are, which merges the
   * groups of a view. MariaDB loses a row if it moves the table of a recursion from memory to disk.
   */
  void prepareReads(Connection connection, SourceKind kind) throws SQLException {
    if (kind == currentKind) {
      return;
    }
    boolean isView = kind != SourceKind.TABLE;
    StringJoiner sql = new StringJoiner(", ", "SET ", "");
    sql.add(formatMinimum("max_sort_length", isView ? VIEW_SORT_KEY_BYTES : 0));
    sql.add(formatMinimum("sort_buffer_size", isView ? VIEW_SORT_BUFFER_BYTES : 0));
    String memoryBytes = loginValues.get("tmp_memory_table_size");
    if (memoryBytes != null) {
      sql.add("tmp_memory_table_size = " + (kind == SourceKind.RECURSIVE_VIEW ? "0" : memoryBytes));
    }
    Jdbc.executeSql(connection, sql.toString());
    currentKind = kind;
  }

  /** A view is read under each {@link StatementSetting} until that has failed for it. */
  String formatRead(String fromSql, String sql) {
    lastSettings = EnumSet.noneOf(StatementSetting.class);
    if (isMariaDb && currentKind != SourceKind.TABLE) {
      lastSettings.add(StatementSetting.WHOLE_SORT_KEYS);
    }
    if (currentKind == SourceKind.RECURSIVE_VIEW
        && loginValues.containsKey("tmp_memory_table_size")) {
      lastSettings.add(StatementSetting.TABLES_IN_MEMORY);
    }
    lastSettings.removeIf(
        setting -> FAILED_SETTINGS.contains(new FailedSetting(url, fromSql, setting)));
    return lastSettings.isEmpty()
        ? sql
        : lastSettings.stream()
            .map(setting -> setting.assignmentsSql)
            .collect(Collectors.joining(", ", "SET STATEMENT ", " FOR " + sql));
  }

  /** See {@link Dialect#recordFailedRead}. */
  boolean recordFailedRead(String fromSql, SQLException failure) {
    for (StatementSetting setting : lastSettings) {
      if (setting.errorCode == failure.getErrorCode()) {
        FAILED_SETTINGS.add(new FailedSetting(url, fromSql, setting));
        return true;
      }
    }
    return false;
  }

  private String formatMinimum(String name, long minimum) {
    return name + " = " + Math.max(minimum, Long.parseLong(getLoginValue(name)));
  }

  private String getLoginValue(String name) {
    return Objects.requireNonNull(loginValues.get(name), name);
  }
}
