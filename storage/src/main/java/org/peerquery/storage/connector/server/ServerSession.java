package org.peerquery.storage.connector.server;

import java.io.IOException;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.storage.catalog.PublishedTable;
import org.peerquery.storage.catalog.SchemaReader;
import org.peerquery.storage.config.PeerConfig;
import org.peerquery.storage.connector.Cursor;
import org.peerquery.storage.connector.Jdbc;
import org.peerquery.storage.connector.Probe;
import org.peerquery.storage.connector.Session;
import org.slf4j.LoggerFactory;

/**
 * A session on PostgreSQL or MariaDB, in read-only transactions at REPEATABLE READ.
 *
 * <p>Hashing a server's whole schema takes milliseconds, so it happens at intervals. Each snapshot
 * checks the columns of the tables that it reads, and fails if they changed. The next connection
 * then hashes the schema anew.
 *
 * <p>The server's snapshot covers neither replaced tables nor those without transactions. The
 * {@link Dialect} prevents or detects the first, and a {@link ReadSet} checks the second.
 */
public final class ServerSession implements Session {
  private static final int WATCHDOG_PERIOD_MILLIS = 10;
  private static final String AUTHORIZATION_ERROR_CLASS = "28";
  private static final int CONTROL_TIMEOUT_MILLIS = 30_000;
  private static final int MIN_DIGEST_INTERVAL_MILLIS = 1000;

  /** Hashing the schema takes at most one part in this many of the time. */
  private static final int DIGEST_INTERVAL_FACTOR = 100;

  /** Without a limit, a server sorts the table in place of reading the start of an index. */
  private static final int ORDERED_ROW_LIMIT = 10_000;

  private static final ScheduledThreadPoolExecutor WATCHDOG = createWatchdog();

  private final PeerConfig config;
  private final Dialect dialect;
  private final BitSet checkedTables = new BitSet();
  private @Nullable Connection connection;
  private @Nullable Future<?> watchdogTask;
  private @Nullable ServerCursor lastCursor;
  private Deadline digestExpiry = Deadline.afterMillis(0);
  private long schemaDigest;
  private long stateId;

  /**
   * Whether the open transaction is one that {@link #restartTransaction} began for reading rows.
   */
  private boolean isReadingRows;

  private boolean hasUnvalidatedRows;

  /** Null while all tables of the snapshot have transactions. */
  private @Nullable ReadSet readSet;

  public ServerSession(PeerConfig config) {
    this.config = config;
    String url = config.database().location();
    if (url.startsWith("jdbc:postgresql:")) {
      dialect = new PostgresDialect();
    } else if (url.startsWith("jdbc:mariadb:") || url.startsWith("jdbc:mysql:")) {
      dialect = new MariaDbDialect(url);
    } else {
      throw createConfigurationError(
          "`database` must be an SQLite file, or start with jdbc:postgresql:, jdbc:mariadb: or jdbc:mysql:.");
    }
  }

  @Override
  public long beginSnapshot(BooleanSupplier interruption) throws SQLException {
    Connection current = connection != null ? connection : openConnection();
    if (digestExpiry.isExpired()) {
      long startNanos = System.nanoTime();
      restartTransaction();
      schemaDigest = dialect.readSchemaDigest(current);
      digestExpiry =
          Deadline.afterMillis(
              Math.max(
                  MIN_DIGEST_INTERVAL_MILLIS,
                  TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos)
                      * DIGEST_INTERVAL_FACTOR));
    }
    isReadingRows = false;
    hasUnvalidatedRows = false;
    readSet = null;
    current.setNetworkTimeout(Runnable::run, 0);
    AtomicBoolean aborted = new AtomicBoolean();
    watchdogTask =
        WATCHDOG.scheduleWithFixedDelay(
            () -> {
              if (interruption.getAsBoolean() && !aborted.getAndSet(true)) {
                Thread.ofPlatform()
                    .name("subquery-cancel")
                    .daemon()
                    .start(() -> abortConnection(current));
              }
            },
            WATCHDOG_PERIOD_MILLIS,
            WATCHDOG_PERIOD_MILLIS,
            TimeUnit.MILLISECONDS);
    return schemaDigest;
  }

  @Override
  public void endSnapshot() throws SQLException {
    stopWatchdog();
    getConnection().setNetworkTimeout(Runnable::run, CONTROL_TIMEOUT_MILLIS);
    getConnection().rollback();
  }

  @Override
  public SchemaReader createSchemaReader() throws SQLException {
    restartTransaction();
    dialect.lockTables(getConnection(), List.of());
    dialect.lockSchema(getConnection());
    isReadingRows = true;
    hasUnvalidatedRows = true;
    return new ServerSchemaReader(getConnection(), dialect);
  }

  @Override
  public void prepareTables(List<PublishedTable> tables) throws SQLException {
    boolean hasNewTable = tables.stream().anyMatch(table -> !checkedTables.get(table.index()));
    if (!isReadingRows || (hasNewTable && dialect.locksBeforeSnapshot())) {
      restartTransaction();
      dialect.lockTables(getConnection(), tables);
      isReadingRows = true;
      readSet = tables.stream().allMatch(dialect::hasSnapshots) ? null : new ReadSet();
    }
    if (dialect.locksBeforeSnapshot()) {
      for (PublishedTable table : tables) {
        checkColumns(table);
      }
    }
  }

  @Override
  public long getStateId() {
    return stateId;
  }

  @Override
  public boolean validateSnapshot() throws SQLException {
    if (!hasUnvalidatedRows) {
      return true;
    }
    hasUnvalidatedRows = false;
    if (readSet == null || readSet.getReadCount() < 2) {
      return !dialect.hasReplacedTable(getConnection());
    }
    // The tables that have transactions must be read at the same moment as the others.
    getConnection().rollback();
    return readSet.verifyReads(this::prepareStatement);
  }

  @Override
  public boolean isCausedByWriter(Throwable failure) {
    return failure instanceof RewrittenException
        || (failure instanceof SQLException sqlFailure && dialect.isCausedByWriter(sqlFailure));
  }

  @Override
  public boolean isValidatedByRereading() {
    return readSet != null;
  }

  @Override
  public Cursor openCursor(PublishedTable table, BitSet columns, Probe probe) throws SQLException {
    if (lastCursor != null && !dialect.interleavesResults()) {
      lastCursor.spoolRows();
    }
    if (!isReadingRows || !checkedTables.get(table.index())) {
      prepareTables(List.of(table));
      checkColumns(table);
    }
    hasUnvalidatedRows = true;
    List<@Nullable Object> parameters =
        probe.kind() == Probe.Kind.PREFIX ? new ArrayList<>() : probe.parameters();
    String clauses =
        probe.kind() == Probe.Kind.PREFIX
            ? " WHERE "
                + dialect.formatPrefixCondition(
                    table.columns().get(probe.column()).stored(),
                    String.valueOf(probe.parameters().get(0)),
                    parameters)
            : dialect.formatClauses(table, probe);
    boolean ordered =
        probe.kind() == Probe.Kind.ASCENDING_RANGE || probe.kind() == Probe.Kind.DESCENDING_RANGE;
    String from = " FROM " + table.fromSql();
    String source = from + clauses + (ordered ? " LIMIT " + ORDERED_ROW_LIMIT : "");
    String select = table.formatSelect(columns);
    select = select.substring(0, select.length() - from.length());
    ReadSet.Read read = null;
    if (readSet != null) {
      String rowHash = ReadSet.formatRowHash(table, columns);
      select += ", " + rowHash;
      read = readSet.addRead(rowHash, source, parameters);
    }
    // On failure the caller closes the connection, and the statement with it.
    lastCursor =
        new ServerCursor(
            prepareStatement(select + source, parameters),
            table,
            columns,
            dialect.getMaxFetchSize(),
            read);
    return lastCursor;
  }

  private void restartTransaction() throws SQLException {
    getConnection().rollback();
    dialect.beginTransaction(getConnection());
    checkedTables.clear();
    isReadingRows = false;
    hasUnvalidatedRows = false;
    readSet = null;
    stateId = Session.createStateId();
  }

  /** Also locks the definition of {@code table} until the transaction ends. */
  private void checkColumns(PublishedTable table) throws SQLException {
    if (!checkedTables.get(table.index())
        && !ServerSchemaReader.readSignature(getConnection(), table.fromSql())
            .equals(table.signature())) {
      throw new SQLException("the columns of a published table changed");
    }
    checkedTables.set(table.index());
  }

  private PreparedStatement prepareStatement(String sql, List<@Nullable Object> parameters)
      throws SQLException {
    PreparedStatement statement = getConnection().prepareStatement(sql);
    int index = 1;
    for (Object parameter : parameters) {
      if (parameter instanceof Number || parameter instanceof byte[]) {
        statement.setObject(index++, parameter);
      } else if (parameter != null) {
        statement.setString(
            index++, dialect.acceptsText(parameter.toString()) ? parameter.toString() : null);
      }
    }
    return statement;
  }

  @Override
  public boolean isLockConflict(SQLException failure) {
    return dialect.isLockConflict(failure);
  }

  @Override
  public boolean isBlockingWriter() {
    return false;
  }

  @Override
  public void close() {
    stopWatchdog();
    Jdbc.closeConnection(connection);
    connection = null;
  }

  private Connection openConnection() throws SQLException {
    Properties properties = new Properties();
    if (config.database().user() != null) {
      properties.setProperty("user", config.database().user());
    }
    String password = readPassword();
    if (password != null) {
      properties.setProperty("password", password);
    }
    Connection opened;
    try {
      opened = dialect.openConnection(config.database().location(), properties);
    } catch (SQLException e) {
      boolean isLoginRefused =
          String.valueOf(e.getSQLState()).startsWith(AUTHORIZATION_ERROR_CLASS);
      if (isLoginRefused && password != null && !password.equals(password.strip())) {
        throw new SQLException(
            e.getMessage()
                + ". The password begins or ends with white space, which counts as part of it; remove that if it is unintended",
            e.getSQLState(),
            e);
      }
      throw e;
    }
    if (opened == null) {
      throw createConfigurationError("`database` is not a valid JDBC URL.");
    }
    connection = opened;
    opened.setNetworkTimeout(Runnable::run, CONTROL_TIMEOUT_MILLIS);
    dialect.configureSession(opened);
    opened.setAutoCommit(false);
    digestExpiry = Deadline.afterMillis(0);
    return opened;
  }

  /** Reads it for each connection, so that a changed password file needs no restart. */
  private @Nullable String readPassword() {
    String variable = config.database().passwordVariable();
    String file = config.database().passwordFile();
    if (variable != null) {
      String password = System.getenv(variable);
      if (password == null) {
        throw createConfigurationError(
            "the environment variable " + variable + " in `database_password_env` is not set.");
      }
      return password;
    }
    try {
      return file == null
          ? null
          : Files.readString(config.file().toAbsolutePath().resolveSibling(file))
              .replaceAll("^\uFEFF|[\r\n]+$", "");
    } catch (IOException e) {
      throw createConfigurationError(
          "the file " + file + " in `database_password_file` cannot be read as UTF-8 text.");
    }
  }

  private void abortConnection(Connection aborted) {
    try {
      dialect.abortConnection(aborted);
    } catch (SQLException e) {
      LoggerFactory.getLogger(ServerSession.class).debug("Cancelling SQL failed", e);
    }
  }

  private void stopWatchdog() {
    if (watchdogTask != null) {
      watchdogTask.cancel(false);
    }
    watchdogTask = null;
    lastCursor = null;
  }

  private Connection getConnection() {
    return Objects.requireNonNull(connection);
  }

  private PeerQueryException createConfigurationError(String message) {
    return new PeerQueryException(ErrorCode.INVALID_CONFIGURATION, config.file() + ": " + message);
  }

  private static ScheduledThreadPoolExecutor createWatchdog() {
    ScheduledThreadPoolExecutor executor =
        new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("subquery-watchdog").daemon().factory());
    executor.setRemoveOnCancelPolicy(true);
    return executor;
  }

  @Override
  public boolean isEmbedded() {
    return false;
  }
}
