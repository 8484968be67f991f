package org.peerquery.postgres.statement;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.peerquery.postgres.protocol.PostgresException;
import org.peerquery.postgres.protocol.PostgresType;
import org.peerquery.postgres.protocol.SqlState;

/**
 * The settings of one session, and its transaction, which has no other effect than to scope them.
 * Names ignore letter case. Not thread-safe.
 */
public final class Settings {
  static final String ALLOW_PARTIAL = "peerquery.allow_partial";
  static final String FULL_NAMES = "peerquery.full_names";
  static final String ISOLATION = "transaction_isolation";
  private static final String VERSION = "peerquery.version";
  private static final String LAST_ANSWER = "peerquery.last_answer";
  private static final String TIMEOUT = "statement_timeout";
  private static final String USER = "session_authorization";
  private static final long MAX_TIMEOUT_MILLIS = 600_000;
  private static final int MAX_VALUE_LENGTH = 1024;
  private static final int MAX_SAVEPOINT_COUNT = 32;
  private static final String DURATION_REGEX = "(\\d{1,10}) *(ms|s|min|h|)";
  private static final String BOOLEAN_REGEX = "on|off|true|false|yes|no|1|0";

  /** The settings of which the client is told at the start and after each change. */
  private static final List<String> REPORTED_NAMES =
      List.of(
          "server_version",
          "server_encoding",
          "client_encoding",
          "DateStyle",
          "IntervalStyle",
          "TimeZone",
          "integer_datetimes",
          "standard_conforming_strings",
          "application_name",
          USER);

  private record Savepoint(
      @Nullable String name, Map<String, String> sessionValues, Map<String, String> localValues) {}

  /** A value must match {@code regex}, which {@code remedy} describes. */
  private record Definition(String defaultValue, String regex, String remedy, boolean isConstant) {}

  private static final Map<String, Definition> DEFINITIONS =
      new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  static {
    defineVariable(ALLOW_PARTIAL, "off", BOOLEAN_REGEX, "use on or off");
    defineVariable(
        VERSION, "current", "current|\\d{1,18}", "use a version of the mappings, or current");
    defineVariable(TIMEOUT, "30s", DURATION_REGEX, "use milliseconds, or a value such as '30s'");
    defineConstant("client_encoding", "UTF8", "'?(utf-?8|unicode|sql_ascii)'?");
    defineConstant("DateStyle", "ISO, MDY", "iso.*");
    defineConstant("standard_conforming_strings", "on", "on|true");
    defineConstant(ISOLATION, "read committed", "read (un)?committed");
    defineConstant("default_" + ISOLATION, "read committed", "read (un)?committed");
    defineConstant("transaction_read_only", "on", BOOLEAN_REGEX);
    defineConstant("default_transaction_read_only", "on", BOOLEAN_REGEX);
    defineConstant("search_path", "public", ".*");
    Map.of(
            "server_version",
            "15.0 (peerquery)",
            "server_version_num",
            "150000",
            "server_encoding",
            "UTF8",
            "integer_datetimes",
            "on",
            "max_identifier_length",
            "63",
            "max_index_keys",
            "32",
            USER,
            "",
            LAST_ANSWER,
            "")
        .forEach((name, value) -> defineConstant(name, value, Pattern.quote(value)));
    // Drivers set these, which affect no type or feature that a peer has.
    Map.of(
            "application_name",
            "",
            "TimeZone",
            "UTC",
            "IntervalStyle",
            "postgres",
            "extra_float_digits",
            "1",
            "client_min_messages",
            "notice",
            "bytea_output",
            "hex",
            "lock_timeout",
            "0",
            "idle_in_transaction_session_timeout",
            "0",
            "jit",
            "off")
        .forEach((name, value) -> defineVariable(name, value, ".*", "use a short line of text"));
  }

  private final Map<String, String> initialValues = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
  private final Map<String, String> sessionValues = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
  private final Map<String, String> localValues = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  /** The first one is the start of the transaction, and has no name. */
  private final List<Savepoint> savepoints = new ArrayList<>();

  /**
   * The session's values after the last transaction. As in PostgreSQL, the statements up to the
   * next ReadyForQuery form one even without {@code BEGIN}.
   */
  private Savepoint committed = new Savepoint(null, Map.of(), Map.of());

  private Map<String, String> lastFullNames = Map.of();

  /** {@code parameters} are those of the startup message. */
  public Settings(Map<String, String> parameters) {
    DEFINITIONS.forEach((name, definition) -> initialValues.put(name, definition.defaultValue()));
    parameters.forEach(
        (name, value) -> {
          switch (name) {
            case "user" -> initialValues.put(USER, value);
            case "database" -> {}
            case "options" -> readOptions(value);
            default -> putValue(initialValues, name, value);
          }
        });
  }

  public boolean isInTransaction() {
    return !savepoints.isEmpty();
  }

  public Map<String, String> getReportedValues() {
    return REPORTED_NAMES.stream().collect(Collectors.toMap(name -> name, this::getValue));
  }

  Map<String, String> getValues() {
    Map<String, String> values = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    DEFINITIONS.keySet().forEach(name -> values.put(name, getValue(name)));
    return values;
  }

  String getValue(String name) {
    String initialValue = initialValues.get(name);
    if (initialValue == null) {
      throw createUnknownName(name);
    }
    return localValues.getOrDefault(name, sessionValues.getOrDefault(name, initialValue));
  }

  /** A null {@code value} stands for the initial one. A local one lasts for the transaction. */
  void setValue(String name, @Nullable String value, boolean isLocal) {
    if (isLocal) {
      checkInTransaction("SET LOCAL");
    }
    putValue(
        isLocal ? localValues : sessionValues,
        name,
        value == null ? initialValues.getOrDefault(name, "") : value);
    if (!isLocal) {
      localValues.remove(name);
    }
  }

  void resetValues() {
    sessionValues.clear();
    localValues.clear();
  }

  void beginTransaction() {
    if (!isInTransaction()) {
      savepoints.add(committed);
    }
  }

  public void abortImplicitTransaction() {
    if (!isInTransaction()) {
      restoreValues(committed);
    }
  }

  public void endTransaction(boolean commits) {
    if (!commits && isInTransaction()) {
      restoreValues(savepoints.getFirst());
    }
    localValues.clear();
    savepoints.clear();
    committed = new Savepoint(null, Map.copyOf(sessionValues), Map.of());
  }

  void addSavepoint(String name) {
    checkInTransaction("SAVEPOINT");
    if (savepoints.size() > MAX_SAVEPOINT_COUNT || name.length() > MAX_VALUE_LENGTH) {
      throw SqlState.LIMIT_EXCEEDED.createError(
          "a transaction may have %d savepoints, with names of up to %d characters"
              .formatted(MAX_SAVEPOINT_COUNT, MAX_VALUE_LENGTH));
    }
    savepoints.add(new Savepoint(name, Map.copyOf(sessionValues), Map.copyOf(localValues)));
  }

  void releaseSavepoint(String name) {
    savepoints.subList(findSavepointIndex(name), savepoints.size()).clear();
  }

  void restoreSavepoint(String name) {
    savepoints.subList(findSavepointIndex(name) + 1, savepoints.size()).clear();
    restoreValues(savepoints.getLast());
  }

  void setLastAnswer(String summary, Map<String, String> fullNames) {
    initialValues.put(LAST_ANSWER, summary);
    lastFullNames = fullNames;
  }

  /** Returns the full names of the last answer's sources and unreached peers, by short name. */
  Map<String, String> getLastFullNames() {
    return lastFullNames;
  }

  boolean allowsPartial() {
    return PostgresType.parseBoolean(getValue(ALLOW_PARTIAL));
  }

  OptionalLong getVersion() {
    String version = getValue(VERSION);
    return version.equalsIgnoreCase("current")
        ? OptionalLong.empty()
        : OptionalLong.of(Long.parseLong(version));
  }

  public long getTimeoutMillis() {
    String duration = getValue(TIMEOUT).toLowerCase(Locale.ROOT);
    long millis =
        Long.parseLong(duration.replaceFirst("\\D+", ""))
            * switch (duration.replaceFirst("\\d+ *", "")) {
              case "s" -> 1000;
              case "min" -> 60_000;
              case "h" -> 3_600_000;
              default -> 1;
            };
    return millis == 0 ? MAX_TIMEOUT_MILLIS : Math.min(millis, MAX_TIMEOUT_MILLIS);
  }

  private void checkInTransaction(String command) {
    if (!isInTransaction()) {
      throw SqlState.NO_TRANSACTION.createError(command + " needs a transaction; send BEGIN first");
    }
  }

  private int findSavepointIndex(String name) {
    for (int index = savepoints.size() - 1; index > 0; index--) {
      if (name.equals(savepoints.get(index).name())) {
        return index;
      }
    }
    throw SqlState.INVALID_SAVEPOINT.createError("there is no savepoint '" + name + "'");
  }

  private void restoreValues(Savepoint savepoint) {
    resetValues();
    sessionValues.putAll(savepoint.sessionValues());
    localValues.putAll(savepoint.localValues());
  }

  private void readOptions(String options) {
    Matcher option = Pattern.compile("\\G\\s*(?:-c\\s*|--)([^\\s=]+)=(\\S*)").matcher(options);
    int endIndex = 0;
    for (; option.find(); endIndex = option.end()) {
      putValue(initialValues, option.group(1).replace('-', '_'), option.group(2));
    }
    if (!options.substring(endIndex).isBlank()) {
      throw SqlState.SYNTAX_ERROR.createError(
          "options must have the form '-c name=value', without spaces in a value");
    }
  }

  private static void putValue(Map<String, String> values, String name, String value) {
    Definition definition = DEFINITIONS.get(name);
    if (definition == null) {
      throw createUnknownName(name);
    }
    if (value.length() > MAX_VALUE_LENGTH || !value.matches("(?i)" + definition.regex())) {
      throw SqlState.INVALID_PARAMETER_VALUE.createError(
          "%s cannot be '%.64s'; %s".formatted(name, value, definition.remedy()));
    }
    if (!definition.isConstant()) {
      values.put(name, value);
    }
  }

  private static PostgresException createUnknownName(String name) {
    return SqlState.UNDEFINED_OBJECT.createError(
        "there is no setting '" + name + "'; SHOW ALL lists them");
  }

  private static void defineVariable(
      String name, String defaultValue, String regex, String remedy) {
    DEFINITIONS.put(name, new Definition(defaultValue, regex, remedy, false));
  }

  /** Setting it to a value that matches {@code regex} is accepted, and changes nothing. */
  private static void defineConstant(String name, String value, String regex) {
    String remedy = value.isEmpty() ? "it is read-only" : "a peer supports only '" + value + "'";
    DEFINITIONS.put(name, new Definition(value, regex, remedy, true));
  }
}
