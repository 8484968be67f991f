package org.peerquery.storage.connector.sqlite;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.storage.catalog.PublishedTable;
import org.peerquery.storage.catalog.SchemaReader;
import org.peerquery.storage.connector.Cursor;
import org.peerquery.storage.connector.Jdbc;
import org.peerquery.storage.connector.Leaf;
import org.peerquery.storage.connector.Probe;
import org.peerquery.storage.connector.Session;
import org.peerquery.storage.connector.ValueLimit;
import org.peerquery.storage.scheduler.WorkBudget;
import org.peerquery.storage.snapshot.WordProbes;
import org.sqlite.ProgressHandler;
import org.sqlite.SQLiteConfig;
import org.sqlite.SQLiteConnection;
import org.sqlite.SQLiteErrorCode;
import org.sqlite.SQLiteLimits;
import org.sqlite.SQLiteOpenMode;
import org.sqlite.jdbc4.JDBC4Connection;

/**
 * One connection to an SQLite file, for an {@link OptimisticSession}.
 *
 * <p>A snapshot is an unfinished {@code PRAGMA schema_version}: that one step takes the shared
 * lock, which lasts until the connection closes.
 */
final class SqliteSession implements AutoCloseable {
  enum Mode {
    /** SQLite takes no lock, ignores the log, and notices no change of the file. */
    IMMUTABLE,
    /** Like {@link #IMMUTABLE}, and reads through {@link ChecksumVfs}. */
    VERIFIED,
    READ_ONLY,
    /** Runs no write, but applies and deletes the log if it is the last connection to close. */
    WRITABLE
  }

  /** The virtual machine instructions between two polls of the interruption. */
  static final int INSTRUCTIONS_PER_POLL = 2000;

  // The inner pages of a file's B-trees are about this part of it.
  private static final int PAGE_CACHE_DIVISOR = 256;
  private static final int MIN_PAGE_CACHE_KIB = 2 << 10;
  private static final int MAX_PAGE_CACHE_KIB = 32 << 10;

  private static final int MAX_CACHED_STATEMENTS = 128;
  private static final int MAX_UNION_KEYS = 4;
  private static final int PRIMARY_CODE_MASK = 0xFF;
  private static final @Nullable Object[] NO_PARAMETERS = {};

  private final Path file;
  private final Mode mode;
  private final Map<Long, SqliteStatement> statements = new LinkedHashMap<>();
  private final Map<Integer, PublishedTable> tablesByIndex = new HashMap<>();
  private @Nullable SQLiteConnection connection;
  private @Nullable SqliteStatement versionStatement;
  private BooleanSupplier interruption = () -> false;
  private boolean utf8;

  SqliteSession(Path file, Mode mode) {
    this.file = file;
    this.mode = mode;
  }

  /** Opens the connection and its only snapshot, and returns a hash of the schema and encoding. */
  long beginSnapshot(BooleanSupplier interruption) throws SQLException {
    this.interruption = interruption;
    openConnection();
    Objects.requireNonNull(versionStatement).executeQuery(NO_PARAMETERS);
    utf8 = Jdbc.queryColumn(getConnection(), "PRAGMA encoding").contains("UTF-8");
    return Jdbc.hashRows(getConnection(), "SELECT sql FROM sqlite_schema") + (utf8 ? 0 : 1);
  }

  boolean isOpen() {
    return connection != null;
  }

  SchemaReader createSchemaReader() {
    return new SqliteSchemaReader(getConnection(), utf8);
  }

  /**
   * Keeps one statement for each table, column and kind of probe. It selects every column that such
   * a probe has needed, so new query shapes soon need no new statement. Scans, and probes without
   * columns, select no extra column.
   */
  @SuppressWarnings({"EnumOrdinal", "ReferenceEquality"}) // The key never leaves this session.
  Cursor openCursor(PublishedTable table, BitSet columns, Probe probe) throws SQLException {
    // The layout can change while the database's schema does not.
    if (tablesByIndex.get(table.index()) != table
        && tablesByIndex.put(table.index(), table) != null) {
      closeStatements();
    }
    int parameterCount = padParameterCount(probe);
    long fields =
        (((long) table.index() << 16 | probe.column()) << 16 | parameterCount) << 8
            | (probe.kind().ordinal() << 2)
            | (columns.get(table.columns().size()) ? 2 : 0)
            | (selectsCells(table, columns) ? 0 : 1);
    // An odd factor keeps the keys distinct, and spreads their hash codes.
    long key = fields * 0x9E3779B97F4A7C15L;
    SqliteStatement statement = statements.get(key);
    boolean isScan =
        probe.kind() == Probe.Kind.SCAN || probe.kind() == Probe.Kind.SCAN_WITH_ROW_IDS;
    if (statement == null
        || statement.isOpen()
        || !statement.selectsAll(columns)
        || (isScan && !statement.getColumns().equals(columns))) {
      BitSet selected = (BitSet) columns.clone();
      if (statement != null && !isScan) {
        selected.or(statement.getColumns());
      }
      SqliteStatement replacement =
          new SqliteStatement(
              getConnection(), formatSql(table, selected, probe, parameterCount), selected, utf8);
      if (statement == null && statements.size() >= MAX_CACHED_STATEMENTS) {
        statement = statements.remove(statements.keySet().iterator().next());
      }
      if (statement != null) {
        statement.discardStatement();
      }
      statement = replacement;
      statements.put(key, statement);
    }
    statement.executeQuery(probe.parameters().toArray(new Object[parameterCount]));
    return statement;
  }

  /** The statement is not cached, and is freed when its cursor closes. */
  Cursor openFilteredCursor(PublishedTable table, BitSet columns, Probe probe, Probe filter)
      throws SQLException {
    String clauses =
        Probe.intersectClauses(
            probe.formatClauses(table, probe.parameters().size()),
            filter.formatClauses(table, filter.parameters().size()));
    SqliteStatement statement =
        new SqliteStatement(getConnection(), table.formatSelect(columns) + clauses, columns, utf8);
    try {
      statement.executeQuery(
          Stream.concat(probe.parameters().stream(), filter.parameters().stream()).toArray());
    } finally {
      statement.discardStatement();
    }
    return statement;
  }

  /** A column with that name would hide the row id. Requires a table that is not volatile. */
  boolean hasRowIds(PublishedTable table) throws SQLException {
    return !Jdbc.queryRows(
            getConnection(),
            """
            SELECT 1 FROM pragma_table_list(?) t WHERE schema = 'main' AND type = 'table' AND NOT wr
              AND NOT EXISTS (SELECT 1 FROM pragma_table_xinfo(t.name) WHERE lower(name) = '_rowid_')
            """,
            getName(table))
        .isEmpty();
  }

  /** See {@link Session#listLeaves}. A column can be read by a subquery on other rows. */
  @Nullable List<Leaf> listLeaves(
      PublishedTable table, LeafReader.FileReader content, WorkBudget budget) throws SQLException {
    boolean isReadable =
        table.columns().stream().noneMatch(column -> column.stored().readSql().contains("SELECT"))
            && hasRowIds(table)
            && Jdbc.queryRows(getConnection(), "SELECT 1 FROM pragma_table_list('dbstat')")
                .isEmpty();
    return isReadable
        ? LeafReader.readLeaves(getConnection(), getName(table), content, budget)
        : null;
  }

  private static String getName(PublishedTable table) {
    String quoted = table.fromSql();
    return quoted.substring(1, quoted.length() - 1).replace("\"\"", "\"");
  }

  static boolean isLockConflict(SQLException failure) {
    return (failure.getErrorCode() & PRIMARY_CODE_MASK) == SQLiteErrorCode.SQLITE_BUSY.code;
  }

  @Override
  public void close() {
    SQLiteConnection closing = connection;
    connection = null;
    versionStatement = null;
    statements.clear();
    Jdbc.closeConnection(closing);
  }

  /**
   * Leaves memory mapping off: truncating a mapped file, as a copy over it does, kills the process.
   */
  private void openConnection() throws SQLException {
    SQLiteConfig config = new SQLiteConfig();
    config.setReadOnly(mode != Mode.WRITABLE);
    config.resetOpenMode(SQLiteOpenMode.CREATE);
    config.setOpenMode(SQLiteOpenMode.NOMUTEX);
    config.setBusyTimeout(0);
    String uri =
        mode == Mode.VERIFIED
            ? ChecksumVfs.formatUri(file)
            : "file:" + file.toUri().getRawPath() + (mode == Mode.IMMUTABLE ? "?immutable=1" : "");
    SQLiteConnection opened = new JDBC4Connection("jdbc:sqlite:" + uri, uri, config.toProperties());
    connection = opened;
    // In auto-commit mode the driver runs BEGIN and COMMIT after every statement. This setter runs
    // no SQL.
    opened.getConnectionConfig().setAutoCommit(false);
    Jdbc.executeSql(
        opened,
        "PRAGMA cache_size = -"
            + Math.clamp(
                file.toFile().length() / PAGE_CACHE_DIVISOR / 1024,
                MIN_PAGE_CACHE_KIB,
                MAX_PAGE_CACHE_KIB));
    opened.setLimit(SQLiteLimits.SQLITE_LIMIT_LENGTH, ValueLimit.MAX_BYTES);
    ProgressHandler.setHandler(
        opened,
        INSTRUCTIONS_PER_POLL,
        new ProgressHandler() {
          @Override
          protected int progress() {
            return interruption.getAsBoolean() ? 1 : 0;
          }
        });
    BitSet firstColumn = new BitSet();
    firstColumn.set(0);
    versionStatement = new SqliteStatement(opened, "PRAGMA schema_version", firstColumn, true);
  }

  private void closeStatements() throws SQLException {
    for (SqliteStatement statement : statements.values()) {
      statement.discardStatement();
    }
    statements.clear();
  }

  private SQLiteConnection getConnection() {
    return Objects.requireNonNull(connection);
  }

  private static boolean selectsCells(PublishedTable table, BitSet columns) {
    return columns.previousSetBit(table.columns().size() - 1) >= 0;
  }

  /** Rounds key counts up to a power of 4, so that few statements exist. Padding is NULL. */
  private static int padParameterCount(Probe probe) {
    int count = probe.parameters().size();
    if (probe.kind() != Probe.Kind.KEYS || count <= 2) {
      return count;
    }
    int padded = 4;
    while (padded < count) {
      padded *= 4;
    }
    return padded;
  }

  /**
   * {@code IN} builds a temporary index of its keys, which costs more than a few lookups. But a
   * union returns a row once for each key that the collation equates with it, which a {@link
   * Cursor} of all columns must not.
   */
  private static String formatSql(
      PublishedTable table, BitSet columns, Probe probe, int parameterCount) {
    if (probe.kind() == Probe.Kind.DISTINCT) {
      return "SELECT DISTINCT "
          + table.columns().get(probe.column()).stored().readSql()
          + " COLLATE BINARY FROM "
          + table.fromSql();
    }
    if (probe.kind() == Probe.Kind.WORDS && !selectsCells(table, columns)) {
      // A join with the table would read a page for each row.
      return WordProbes.formatRowIdQuery(table.index());
    }
    String select = table.formatSelect(columns);
    if (probe.kind() == Probe.Kind.KEYS
        && parameterCount <= MAX_UNION_KEYS
        && columns.cardinality() < table.columns().size()
        && table.columns().get(probe.column()).stored().indexed()) {
      return String.join(
          " UNION ALL ",
          Collections.nCopies(parameterCount, select + probe.formatClauses(table, 1)));
    }
    return select + probe.formatClauses(table, parameterCount);
  }
}
