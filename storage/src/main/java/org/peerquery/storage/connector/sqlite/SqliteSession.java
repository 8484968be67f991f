package org.peerquery.storage.connector.sqlite;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.peerquery.storage.catalog.PublishedTable;
import org.peerquery.storage.catalog.SchemaReader;
import org.peerquery.storage.connector.Cursor;
import org.peerquery.storage.connector.Jdbc;
import org.peerquery.storage.connector.Probe;
import org.peerquery.storage.connector.Session;
import org.peerquery.storage.connector.ValueLimit;
import org.sqlite.ProgressHandler;
import org.sqlite.SQLiteConfig;
import org.sqlite.SQLiteConnection;
import org.sqlite.SQLiteErrorCode;
import org.sqlite.SQLiteLimits;
import org.sqlite.SQLiteOpenMode;
import org.sqlite.jdbc4.JDBC4Connection;

/**
 * A session on an SQLite file.
 *
 * <p>A snapshot is an unfinished {@code PRAGMA schema_version}: that one step takes the shared lock
 * and reads the schema's version, and its reset releases the lock.
 */
public final class SqliteSession implements Session {
  /** The virtual machine instructions between two polls of the interruption. */
  static final int INSTRUCTIONS_PER_POLL = 2000;

  private static final int PAGE_CACHE_KIB = 512;
  private static final int MAX_CACHED_STATEMENTS = 128;
  private static final int MAX_UNION_KEYS = 4;
  private static final int JOURNAL_HEADER_BYTES = 28;
  private static final int PRIMARY_CODE_MASK = 0xFF;
  private static final @Nullable Object[] NO_PARAMETERS = {};

  private final Path file;
  private final FileReplacements replacements;
  private final boolean immutable;
  private final Map<Long, SqliteStatement> statements = new LinkedHashMap<>();
  private final Map<Integer, PublishedTable> tablesByIndex = new HashMap<>();
  private @Nullable SQLiteConnection connection;
  private @Nullable SqliteStatement versionStatement;
  private @Nullable BasicFileAttributes openedAttributes;
  private BooleanSupplier interruption = () -> false;
  private boolean utf8;
  private long schemaVersion;
  private long schemaDigest;

  /** If {@code immutable}, SQLite takes no lock and notices no change of the file. */
  public SqliteSession(Path file, boolean immutable) {
    this.immutable = immutable;
    this.file = file;
    this.replacements = FileReplacements.forPath(file);
  }

  @Override
  public long beginSnapshot(BooleanSupplier interruption) throws SQLException {
    this.interruption = interruption;
    BasicFileAttributes attributes = readAttributes();
    replacements.recordFile(attributes);
    // A file that was overwritten in place can have the change counter of the old one, and SQLite
    // would keep its cached pages.
    if (openedAttributes == null || !isSameFile(attributes, openedAttributes)) {
      close();
      try {
        openConnection();
      } catch (SQLException e) {
        throw addAccessRemedy(e);
      }
      // If the path changed meanwhile, either file may be open, so the next snapshot reopens it.
      BasicFileAttributes laterAttributes = readAttributes();
      replacements.recordFile(laterAttributes);
      openedAttributes =
          Objects.equals(attributes.fileKey(), laterAttributes.fileKey()) ? attributes : null;
    }
    SqliteStatement statement = Objects.requireNonNull(versionStatement);
    statement.executeQuery(NO_PARAMETERS);
    long version =
        statement.advanceRow() && statement.readValue(0) instanceof Long value ? value : 0;
    if (version != schemaVersion) {
      closeStatements();
      schemaDigest = Jdbc.hashRows(getConnection(), "SELECT sql FROM sqlite_schema");
      utf8 = Jdbc.queryColumn(getConnection(), "PRAGMA encoding").contains("UTF-8");
      schemaVersion = version;
    }
    return schemaDigest;
  }

  @Override
  public void endSnapshot() throws SQLException {
    Objects.requireNonNull(versionStatement).close();
  }

  @Override
  public SchemaReader createSchemaReader() {
    return new SqliteSchemaReader(getConnection(), utf8);
  }

  /**
   * Keeps one statement for each table, column and kind of probe. It selects every column that such
   * a probe has needed, so new query shapes soon need no new statement. Scans select no extra
   * column.
   */
  @Override
  @SuppressWarnings({"EnumOrdinal", "ReferenceEquality"}) // The key never leaves this session.
  public Cursor openCursor(PublishedTable table, BitSet columns, Probe probe) throws SQLException {
    // The layout can change while the database's schema does not.
    if (tablesByIndex.get(table.index()) != table
        && tablesByIndex.put(table.index(), table) != null) {
      closeStatements();
    }
    int parameterCount = padParameterCount(probe);
    long fields =
        (((long) table.index() << 16 | probe.column()) << 16 | parameterCount) << 8
            | probe.kind().ordinal();
    // An odd factor keeps the keys distinct, and spreads their hash codes.
    long key = fields * 0x9E3779B97F4A7C15L;
    SqliteStatement statement = statements.get(key);
    if (statement == null
        || statement.isOpen()
        || !statement.selectsAll(columns)
        || (probe.kind() == Probe.Kind.SCAN && !statement.getColumns().equals(columns))) {
      BitSet selected = (BitSet) columns.clone();
      if (statement != null && probe.kind() != Probe.Kind.SCAN) {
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

  @Override
  public boolean isLockConflict(SQLException failure) {
    return (failure.getErrorCode() & PRIMARY_CODE_MASK) == SQLiteErrorCode.SQLITE_BUSY.code;
  }

  /** A writer in a rollback journal mode fills the journal before it waits for the readers. */
  @Override
  public boolean isBlockingWriter() {
    try (InputStream journal = Files.newInputStream(Path.of(file.toRealPath() + "-journal"))) {
      // The PERSIST mode keeps the file after a commit and zeroes its header.
      byte[] header = journal.readNBytes(JOURNAL_HEADER_BYTES);
      return !Arrays.equals(header, new byte[header.length]);
    } catch (IOException noJournal) {
      return false;
    }
  }

  @Override
  public void close() {
    SQLiteConnection closing = connection;
    connection = null;
    versionStatement = null;
    openedAttributes = null;
    statements.clear();
    Jdbc.closeConnection(closing);
  }

  private static SQLException addAccessRemedy(SQLException failure) {
    int code = failure.getErrorCode() & PRIMARY_CODE_MASK;
    return code == SQLiteErrorCode.SQLITE_CANTOPEN.code
            || code == SQLiteErrorCode.SQLITE_READONLY.code
        ? new SQLException(
            failure.getMessage()
                + "; the peer's user needs read access to the file, and in WAL mode write access to its directory",
            failure)
        : failure;
  }

  private static boolean isSameFile(BasicFileAttributes left, BasicFileAttributes right) {
    return left.size() == right.size()
        && left.lastModifiedTime().equals(right.lastModifiedTime())
        && Objects.equals(left.fileKey(), right.fileKey());
  }

  private BasicFileAttributes readAttributes() throws SQLException {
    try {
      BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
      if (attributes.size() == 0) {
        throw new SQLException("the file " + file + " is empty");
      }
      return attributes;
    } catch (IOException e) {
      throw new SQLException("the file " + file + " is missing or unreadable", e);
    }
  }

  /**
   * Leaves memory mapping off: truncating a mapped file, as a copy over it does, kills the process.
   */
  private void openConnection() throws SQLException {
    SQLiteConfig config = new SQLiteConfig();
    config.setReadOnly(true);
    config.setOpenMode(SQLiteOpenMode.NOMUTEX);
    config.setBusyTimeout(0);
    String uri = "file:" + file.toUri().getRawPath() + (immutable ? "?immutable=1" : "");
    SQLiteConnection opened = new JDBC4Connection("jdbc:sqlite:" + uri, uri, config.toProperties());
    connection = opened;
    // In auto-commit mode the driver runs BEGIN and COMMIT after every statement. This setter runs
    // no SQL.
    opened.getConnectionConfig().setAutoCommit(false);
    Jdbc.executeSql(opened, "PRAGMA cache_size = -" + PAGE_CACHE_KIB);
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
    schemaVersion = Long.MIN_VALUE;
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

  /** {@code IN} builds a temporary index of its keys, which costs more than a few lookups. */
  private static String formatSql(
      PublishedTable table, BitSet columns, Probe probe, int parameterCount) {
    if (probe.kind() == Probe.Kind.DISTINCT) {
      return "SELECT DISTINCT "
          + table.columns().get(probe.column()).stored().readSql()
          + " COLLATE BINARY FROM "
          + table.fromSql();
    }
    String select = table.formatSelect(columns);
    if (probe.kind() == Probe.Kind.KEYS
        && parameterCount <= MAX_UNION_KEYS
        && table.columns().get(probe.column()).stored().indexed()) {
      return String.join(
          " UNION ALL ",
          Collections.nCopies(parameterCount, select + probe.formatClauses(table, 1)));
    }
    return select + probe.formatClauses(table, parameterCount);
  }

  @Override
  public boolean isEmbedded() {
    return true;
  }
}
