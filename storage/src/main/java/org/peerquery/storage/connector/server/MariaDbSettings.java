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
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.peerquery.storage.connector.Jdbc;
import org.peerquery.storage.connector.Session;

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

  /** A duplicate filter of {@code GROUP_CONCAT} that exceeds this memory misjudges duplicates. */
  private static final long VIEW_TABLE_BYTES = 32 << 20;

  private static final int OUT_OF_SORT_MEMORY_ERROR = 1038;

  /** MySQL sorts each selected JSON value within its buffer, which it allocates as needed. */
  private static final String LARGE_SORT_BUFFER_HINT =
      "/*+ SET_VAR(sort_buffer_size = 268435456) */";

  private static final Pattern VISIBLE_RECURSION_WITHOUT_DISTINCT =
      Pattern.compile("(?is)(?!.*\\bdistinct\\b).*\\brecursive\\b.*");

  /** What a source is read under until that has failed for it. */
  private enum StatementSetting {
    /** Temporary tables start in memory. The read is repeated if one was on disk. */
    TABLES_IN_MEMORY,

    /**
     * MariaDB compares whole keys, and fails if their declared length does not fit the buffer. Two
     * keys of a {@code MEDIUMTEXT} must not fit, since a sort with {@code LIMIT} would pad each.
     */
    WHOLE_SORT_KEYS,

    /** MySQL has the session's sort buffer. */
    DEFAULT_SORT_BUFFER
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

  /** The count of the session's temporary tables on disk before the last read in memory. */
  private String diskTableCount = "";

  /** Configures the new {@code connection}. */
  MariaDbSettings(Connection connection, String url) throws SQLException {
    this.url = url;
    String namesSql =
        Stream.of(
                PINNED_VALUES.keySet(),
                HONOURED_NAMES,
                List.of(
                    "max_sort_length",
                    "sort_buffer_size",
                    "tmp_memory_table_size",
                    "max_heap_table_size",
                    "big_tables"))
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
    if (loginValues.containsKey("tmp_memory_table_size")) {
      sql.add(formatMinimum("tmp_memory_table_size", isView ? VIEW_TABLE_BYTES : 0));
      sql.add(formatMinimum("max_heap_table_size", isView ? VIEW_TABLE_BYTES : 0));
    }
    if (hasBigTables()) {
      sql.add("big_tables = " + (kind == SourceKind.RECURSIVE_VIEW ? 1 : 0));
    }
    Jdbc.executeSql(connection, sql.toString());
    currentKind = kind;
  }

  /** That variable creates each temporary table on disk, and changes no other limit. */
  private boolean hasBigTables() {
    return isMariaDb && loginValues.containsKey("big_tables");
  }

  /** See {@link Dialect#formatRead}. */
  String formatRead(Connection connection, ReadTarget target, String sql) throws SQLException {
    lastSettings = EnumSet.noneOf(StatementSetting.class);
    if (!isMariaDb) {
      return enableSetting(target, StatementSetting.DEFAULT_SORT_BUFFER)
          ? sql
          : sql.replaceFirst("^SELECT", "SELECT " + LARGE_SORT_BUFFER_HINT);
    }
    StringJoiner assignments = new StringJoiner(", ", "SET STATEMENT ", " FOR ").setEmptyValue("");
    if (currentKind != SourceKind.TABLE
        && enableSetting(target, StatementSetting.WHOLE_SORT_KEYS)) {
      assignments.add("max_sort_length = 8388608, sort_buffer_size = " + VIEW_SORT_BUFFER_BYTES);
    }
    if (!hasBigTables()) {
      if (VISIBLE_RECURSION_WITHOUT_DISTINCT.matcher(target.fromSql()).matches()) {
        assignments.add("tmp_memory_table_size = 0");
      }
    } else if (currentKind == SourceKind.RECURSIVE_VIEW
        && target.isRepeatable()
        && enableSetting(target, StatementSetting.TABLES_IN_MEMORY)) {
      assignments.add("big_tables = 0");
      diskTableCount = readDiskTableCount(connection);
    }
    return assignments + sql;
  }

  private boolean enableSetting(ReadTarget target, StatementSetting setting) {
    return !FAILED_SETTINGS.contains(new FailedSetting(url, target.fromSql(), setting))
        && lastSettings.add(setting);
  }

  /** Throws if the read that has just ended may have moved a temporary table to disk. */
  void checkTemporaryTables(Connection connection, String fromSql) throws SQLException {
    if (lastSettings.contains(StatementSetting.TABLES_IN_MEMORY)
        && !readDiskTableCount(connection).equals(diskTableCount)) {
      FAILED_SETTINGS.add(new FailedSetting(url, fromSql, StatementSetting.TABLES_IN_MEMORY));
      throw new Session.RewrittenException();
    }
  }

  private static String readDiskTableCount(Connection connection) throws SQLException {
    return Jdbc.queryRows(connection, "SHOW SESSION STATUS LIKE 'Created_tmp_disk_tables'")
        .getFirst()[1];
  }

  /** See {@link Dialect#recordFailedRead}. */
  boolean recordFailedRead(String fromSql, SQLException failure) {
    StatementSetting setting =
        isMariaDb ? StatementSetting.WHOLE_SORT_KEYS : StatementSetting.DEFAULT_SORT_BUFFER;
    if (failure.getErrorCode() != OUT_OF_SORT_MEMORY_ERROR || !lastSettings.contains(setting)) {
      return false;
    }
    FAILED_SETTINGS.add(new FailedSetting(url, fromSql, setting));
    return true;
  }

  private String formatMinimum(String name, long minimum) {
    return name + " = " + Math.max(minimum, Long.parseLong(getLoginValue(name)));
  }

  private String getLoginValue(String name) {
    return Objects.requireNonNull(loginValues.get(name), name);
  }
}
