package org.peerquery.storage.connector.server;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.storage.catalog.AncestorCursor;
import org.peerquery.storage.catalog.PublishedTable;
import org.peerquery.storage.catalog.SchemaReader;
import org.peerquery.storage.config.PeerConfig;
import org.peerquery.storage.connector.Cursor;
import org.peerquery.storage.connector.Jdbc;
import org.peerquery.storage.connector.Probe;
import org.peerquery.storage.connector.Session;
import org.peerquery.storage.connector.SlowAccess;
import org.peerquery.storage.connector.StateWatch;
import org.peerquery.storage.scheduler.WorkBudget;

/**
 * A session on PostgreSQL or MariaDB, in read-only transactions at REPEATABLE READ.
 *
 * <p>Hashing a server's whole schema takes milliseconds, so it happens at intervals. Each snapshot
 * checks the columns of the tables that it reads, and fails if they changed. The next connection
 * then reports a new hash, even if the change is one that the dialect's hash does not cover.
 *
 * <p>The server's snapshot covers neither replaced tables nor those without transactions. The
 * {@link Dialect} prevents or detects the first, and a {@link ReadSet} checks the second.
 *
 * <p>The state id comes from the server's {@link ChangeToken} where that covers the tables read.
 */
public final class ServerSession implements Session {
  private static final long MIN_DIGEST_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The age at which the schema is hashed again although the server has had no commit. */
  private static final long UNCHANGED_DIGEST_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** Hashing the schema takes at most one part in this many of the time. */
  private static final int DIGEST_INTERVAL_FACTOR = 100;

  /** By URL, how often a table differed from its description. It is a part of the schema's hash. */
  private static final Map<String, AtomicLong> MISMATCH_COUNTS = new ConcurrentHashMap<>();

  /** A table whose reads keep failing has the schema described again at most this often. */
  private static final long FAILED_READ_INTERVAL_MILLIS = 3000;

  /** The end of that interval, by URL and {@code fromSql}. */
  private static final Map<List<String>, Deadline> FAILED_READ_EXPIRIES = new ConcurrentHashMap<>();

  private final String url;
  private final AtomicLong mismatchCount;
  private final ServerConnector connector;
  private final Dialect dialect;
  private final @Nullable ServerWatch watch;
  private final DelayTracker delays = new DelayTracker();
  private final Set<PublishedTable> checkedTables =
      Collections.newSetFromMap(new IdentityHashMap<>());

  /** The {@link PublishedTable#digestsBySourceSql} that the transaction has yet to compare. */
  private final Map<String, Long> unconfirmedDigests = new HashMap<>();

  private final Map<Integer, PublishedTable> preparedTablesByIndex = new HashMap<>();
  private @Nullable ServerConnection connection;
  private @Nullable StatementWatchdog watchdog;
  private @Nullable ServerCursor lastCursor;
  private ProbeBatch probeBatch = new ProbeBatch();
  private Deadline digestExpiry = Deadline.afterMillis(0);
  private long schemaDigest;
  private long digestNanos;
  private long digestIntervalNanos = MIN_DIGEST_INTERVAL_NANOS;

  /** Whether the current connection has hashed the schema. */
  private boolean hasDigest;

  private long transactionId;
  private boolean isHeld;

  /** Whether {@link #prepareScans} prepared the open snapshot. */
  private boolean isScanning;

  /** The state id that a change token gives the open transaction, or 0. */
  private long tokenStateId;

  /** The version whose token the server must still have after a read, if it names no snapshot. */
  private ServerWatch.@Nullable ServerVersion expectedVersion;

  /** Whether the change token does not cover one of the tables that were prepared last. */
  private boolean readsVolatileTable;

  /**
   * Whether the open transaction is one that {@link #restartTransaction} began for reading rows.
   */
  private boolean isReadingRows;

  private boolean hasUnvalidatedRows;

  /** Null while all tables of the snapshot have transactions. */
  private @Nullable ReadSet readSet;

  /** Creates a session whose transactions each have a state id of their own. */
  public ServerSession(PeerConfig config) {
    this(config, null);
  }

  /** With a {@code watch}, transactions have the same state id until the server has a commit. */
  public ServerSession(PeerConfig config, @Nullable ServerWatch watch) {
    this.connector = new ServerConnector(config);
    this.dialect = connector.getDialect();
    this.watch = watch;
    this.url = config.database().location();
    this.mismatchCount = MISMATCH_COUNTS.computeIfAbsent(url, _ -> new AtomicLong());
  }

  /**
   * Returns a version that began before the open snapshot's schema was hashed. So if it is still
   * current at a later time, that schema and its code rows are this version's.
   */
  @Override
  public StateWatch.@Nullable Version findVersion() {
    if (watch == null) {
      return null;
    }
    ServerWatch.ServerVersion version = findHashedVersion();
    watch.refreshVersion();
    return version;
  }

  /** A snapshot that is held over several tasks keeps one state id, whatever tables they read. */
  @Override
  public void preferLocks() {
    isHeld = true;
  }

  @Override
  public long beginSnapshot(BooleanSupplier interruption) throws SQLException {
    if (!stopWatchdog()) {
      close();
    }
    ServerConnection current = connection != null ? connection : openConnection();
    isReadingRows = false;
    isScanning = false;
    preparedTablesByIndex.clear();
    refreshStaleDigest();
    hasUnvalidatedRows = false;
    readSet = null;
    watchdog = new StatementWatchdog(current, interruption);
    return schemaDigest;
  }

  /**
   * A change of the schema is a commit, but in MariaDB one outside InnoDB is none. The periodic
   * hash for that does not postpone the one after the next commit, for which the summary waits.
   */
  private void refreshStaleDigest() throws SQLException {
    if (findHashedVersion() != null) {
      if (System.nanoTime() - digestNanos
          >= Math.max(UNCHANGED_DIGEST_NANOS, digestIntervalNanos)) {
        refreshDigest();
      }
    } else if (digestExpiry.isExpired()) {
      refreshDigest();
      digestExpiry = Deadline.afterMillis(TimeUnit.NANOSECONDS.toMillis(digestIntervalNanos));
    }
  }

  /** Returns the latest version if it began before the schema was last hashed. */
  private ServerWatch.@Nullable ServerVersion findHashedVersion() {
    ServerWatch.ServerVersion version = watch == null ? null : watch.findVersion();
    return version != null && hasDigest && digestNanos - version.startNanos() > 0 ? version : null;
  }

  private void refreshDigest() throws SQLException {
    long startNanos = System.nanoTime();
    long previousDigest = schemaDigest;
    restartTransaction();
    readDigest();
    digestNanos = startNanos;
    hasDigest = true;
    // The hash of a changed schema can wait for a lock, and any one hash can meet a pause.
    long maxIntervalNanos =
        schemaDigest == previousDigest ? 2 * digestIntervalNanos : digestIntervalNanos;
    digestIntervalNanos =
        Math.clamp(
            (System.nanoTime() - startNanos) * DIGEST_INTERVAL_FACTOR,
            MIN_DIGEST_INTERVAL_NANOS,
            maxIntervalNanos);
    isReadingRows = !dialect.locksBeforeSnapshot();
  }

  /**
   * Returns the rows of {@link Dialect#getTablesSql}, which the hash covers. During a restore,
   * another statement could list fewer tables than were hashed.
   */
  private List<String[]> readDigest() throws SQLException {
    long digest = mismatchCount.get() + dialect.readSchemaDigest(getConnection());
    List<String[]> tableRows = Jdbc.queryRows(getConnection(), dialect.getTablesSql());
    schemaDigest = digest + tableRows.stream().mapToLong(row -> row[0].hashCode()).sum();
    return tableRows;
  }

  /** Gives the next snapshot another hash, for which the catalog describes the tables again. */
  private void reportMismatch() {
    mismatchCount.incrementAndGet();
    expireDigest();
  }

  private void expireDigest() {
    digestExpiry = Deadline.afterMillis(0);
    hasDigest = false;
  }

  @Override
  public void endSnapshot() throws SQLException {
    isHeld = false;
    if (!stopWatchdog()) {
      throw new SQLException("a cancel request is unanswered");
    }
    getConnection().rollback();
  }

  /** Another error may mean a lost connection or a new schema, which a new connection reads. */
  @Override
  public void abandonSnapshot(Throwable failure) {
    boolean wasHeld = isHeld;
    try {
      if (watchdog != null
          && (watchdog.hasCancelled()
              || failure instanceof WorkBudget.StoppedException
              || (failure instanceof SQLException sqlFailure
                  && dialect.isLockConflict(sqlFailure)))) {
        endSnapshot();
      } else {
        close();
      }
    } catch (SQLException e) {
      close();
    }
    isHeld = wasHeld;
  }

  @Override
  public SchemaReader createSchemaReader() throws SQLException {
    restartTransaction();
    dialect.beginDescription(getConnection());
    List<String[]> tableRows = readDigest();
    isReadingRows = true;
    hasUnvalidatedRows = true;
    return new ServerSchemaReader(getConnection(), dialect, schemaDigest, tableRows);
  }

  /** A schema reader would replace the transaction. */
  @Override
  public boolean passesKeyCheck(List<String> sqls) throws SQLException {
    spoolLastCursor();
    hasUnvalidatedRows = true;
    return Jdbc.hasEmptyResult(getConnection(), sqls);
  }

  @Override
  public void visitRows(String sql, RowVisitor visitor) throws SQLException {
    spoolLastCursor();
    hasUnvalidatedRows = true;
    Jdbc.visitRows(getConnection(), sql, visitor);
  }

  @Override
  public void prepareTables(List<PublishedTable> tables) throws SQLException {
    readsVolatileTable = false;
    addTables(tables);
    tables.forEach(table -> preparedTablesByIndex.put(table.index(), table));
  }

  @Override
  public void prepareScans(List<PublishedTable> tables) throws SQLException {
    boolean needsChecksums = tables.size() > 1 && !tables.stream().allMatch(dialect::hasSnapshots);
    isReadingRows &= !needsChecksums;
    prepareTables(tables);
    isScanning = true;
    // A table that is replaced before its scan would invalidate all earlier scans.
    for (PublishedTable table : tables) {
      checkColumns(table);
    }
    if (needsChecksums && readSet != null) {
      readSet.readInitialChecksums(tables, this::prepareStatement);
    }
  }

  @Override
  public List<PublishedTable> releaseTables() throws SQLException {
    List<PublishedTable> tables = List.copyOf(preparedTablesByIndex.values());
    restartTransaction();
    return tables;
  }

  private void addTables(List<PublishedTable> tables) throws SQLException {
    readsVolatileTable |= tables.stream().anyMatch(PublishedTable::isVolatile);
    boolean hasNewTable = !checkedTables.containsAll(tables);
    if (!isReadingRows || (hasNewTable && dialect.locksBeforeSnapshot())) {
      restartTransaction();
      lockTables(
          tables,
          () ->
              readSet = dialect.lockTables(getConnection(), tables) ? null : new ReadSet(dialect));
      isReadingRows = true;
    }
    if (dialect.locksBeforeSnapshot()) {
      for (PublishedTable table : tables) {
        checkColumns(table);
      }
    }
  }

  @Override
  public long getStateId() {
    return tokenStateId == 0 || readsVolatileTable ? transactionId : tokenStateId;
  }

  @Override
  public long findStableStateId(PublishedTable table) throws SQLException {
    if (!isReadingRows || readsVolatileTable || readSet != null) {
      return 0;
    }
    if (expectedVersion != null) {
      // InnoDB takes its snapshot at the first read of a row, after which the id is final.
      openStatement(table, new BitSet(), new ProbeSql(Probe.SCAN, "", List.of()).limitRows(0, 1))
          .close();
      confirmVersion();
      expectedVersion = null;
    }
    // Without a token, the tasks of this transaction still share the id.
    return getStateId();
  }

  @Override
  public boolean validateSnapshot() throws SQLException {
    if (watchdog != null && watchdog.hasCancelled()) {
      // MariaDB can end a cancelled function, such as SLEEP, with a value in place of an error.
      return false;
    }
    if (!hasUnvalidatedRows) {
      return true;
    }
    hasUnvalidatedRows = false;
    ReadSet reads =
        readSet != null && (readSet.hasInitialChecksums() || readSet.getReadCount() > 1)
            ? readSet
            : null;
    if (reads == null) {
      confirmVersion();
      return !hasReplacedTable() && !hasChangedDefinition();
    }
    tokenStateId = 0;
    if (hasChangedDefinition()) {
      return false;
    }
    getConnection().rollback();
    return reads.verifyReads(getConnection(), this::prepareStatement);
  }

  private boolean hasReplacedTable() throws SQLException {
    try {
      return dialect.hasReplacedTable(getConnection(), checkedTables);
    } catch (SQLException e) {
      throw translateDefinitionError(e);
    }
  }

  /** A commit since the schema was hashed can have changed a key, or made a table volatile. */
  private boolean hasChangedDefinition() throws SQLException {
    ServerWatch.ServerVersion hashed = findHashedVersion();
    if (hashed != null && hashed.stateId() == getStateId()) {
      return false;
    }
    for (Map.Entry<String, Long> source : unconfirmedDigests.entrySet()) {
      long expectedDigest = source.getValue();
      if (expectedDigest != 0 && expectedDigest != readSourceDigest(source.getKey())) {
        reportMismatch();
        return true;
      }
    }
    unconfirmedDigests.clear();
    return false;
  }

  /** A view of {@code peer.yaml} can read another column under the same signature. */
  private long readSourceDigest(String fromSql) throws SQLException {
    return fromSql.startsWith("(")
        ? ViewSource.computeDigest(ViewSource.readSources(getConnection(), dialect, fromSql))
        : dialect.readTableDigest(getConnection(), Dialect.unquoteIdentifier(fromSql));
  }

  /** The snapshot began between two reads of the same token, and so has that token's state. */
  private void confirmVersion() throws SQLException {
    ServerWatch.ServerVersion expected = expectedVersion;
    if (expected != null) {
      ChangeToken token = dialect.readChangeToken(getConnection());
      boolean isUnchanged = token != null && token.text().equals(expected.token());
      tokenStateId = isUnchanged ? expected.stateId() : 0;
      expectedVersion = isUnchanged ? expected : null;
    }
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

  /** A {@link ReadSet} would repeat the statements of all readers for each of them. */
  @Override
  public void prefetchRows(List<RowReader> readers) throws SQLException {
    if (readSet == null) {
      probeBatch.prefetchRows(
          readers,
          (table, columns, probe, maxRowCount) ->
              openStatement(
                  table,
                  columns,
                  ProbeSql.formatProbe(dialect, table, probe).limitRows(0, maxRowCount)));
    }
  }

  @Override
  public Cursor openCursor(PublishedTable table, BitSet columns, Probe probe) throws SQLException {
    if (table.hierarchy() != null) {
      return new AncestorCursor(this, table.hierarchy());
    }
    Cursor prefetched = isReadingRows ? probeBatch.findRows(table, columns, probe) : null;
    if (prefetched != null) {
      return prefetched;
    }
    delays.recordProbe(table, probe);
    ProbeSql sql = ProbeSql.formatProbe(dialect, table, probe);
    return probe.isOrdered()
        ? new PagedCursor(
            (offset, rowCount) -> openStatement(table, columns, sql.limitRows(offset, rowCount)))
        : openStatement(table, columns, sql);
  }

  @Override
  public Cursor openSample(PublishedTable table, BitSet columns, int maxRowCount)
      throws SQLException {
    return openStatement(
        table, columns, ProbeSql.formatProbe(dialect, table, Probe.SCAN).limitRows(0, maxRowCount));
  }

  @Override
  public Cursor openFilteredCursor(PublishedTable table, BitSet columns, Probe probe, Probe filter)
      throws SQLException {
    List<@Nullable Object> parameters = new ArrayList<>(probe.parameters());
    parameters.addAll(filter.parameters());
    String clauses =
        Probe.intersectClauses(
            dialect.formatClauses(table, probe), dialect.formatClauses(table, filter));
    // A ReadSet would take all parameters of a KEYS probe for keys of one column.
    return openStatement(table, columns, new ProbeSql(Probe.SCAN, clauses, parameters));
  }

  @Override
  public boolean requiresFullScans(PublishedTable table) {
    return readSet != null && readSet.hasInitialChecksums() && !dialect.hasSnapshots(table);
  }

  private Cursor openStatement(PublishedTable table, BitSet columns, ProbeSql sql)
      throws SQLException {
    spoolLastCursor();
    if (!isReadingRows || !checkedTables.contains(table)) {
      addTables(List.of(table));
      checkColumns(table);
    }
    hasUnvalidatedRows = true;
    List<@Nullable Object> parameters = sql.parameters();
    String from = " FROM " + table.fromSql();
    String source = from + sql.clauses();
    String select = table.formatSelect(columns);
    select = select.substring(0, select.length() - from.length());
    ReadSet.Read read = null;
    if (readSet != null && !(readSet.hasInitialChecksums() && dialect.hasSnapshots(table))) {
      String rowHash = ReadSet.formatRowHash(table, columns);
      select += ", " + rowHash;
      read = readSet.addRead(table, columns, rowHash, sql);
    }
    ReadTarget target =
        new ReadTarget(
            table.fromSql(),
            table.isVolatile() && sql.clauses().startsWith(" WHERE ") ? sql.probe().column() : -1,
            /* isRepeatable= */ !isHeld && !isScanning);
    while (true) {
      try {
        // On failure the statement holds no result, and is only garbage.
        PreparedStatement statement =
            prepareStatement(
                dialect.formatRead(getConnection(), target, select + source), parameters);
        lastCursor = new ServerCursor(statement, table, target, columns, dialect, read);
        return lastCursor;
      } catch (SQLException e) {
        if (!dialect.recordFailedRead(target, e)) {
          reportFailedRead(table, e);
          throw e;
        }
        if (dialect.abortsTransactionOnError()) {
          throw (SQLException) new RewrittenException().initCause(e);
        }
      }
    }
  }

  /** The SQL of a read can name a collation or an operator that a migration has changed. */
  private void reportFailedRead(PublishedTable table, SQLException failure) {
    List<String> key = List.of(url, table.fromSql());
    Deadline expiry = FAILED_READ_EXPIRIES.get(key);
    if (ServerSchemaReader.isDefinitionError(failure) && (expiry == null || expiry.isExpired())) {
      FAILED_READ_EXPIRIES.put(key, Deadline.afterMillis(FAILED_READ_INTERVAL_MILLIS));
      reportMismatch();
    }
  }

  private void spoolLastCursor() throws SQLException {
    if (lastCursor != null && !dialect.interleavesResults()) {
      lastCursor.spoolRows();
    }
  }

  private void restartTransaction() throws SQLException {
    getConnection().rollback();
    ServerWatch.ServerVersion version = watch == null ? null : watch.findVersion();
    ChangeToken token = dialect.beginTransaction(getConnection());
    boolean usesToken = watch != null && !isHeld;
    tokenStateId = usesToken && token != null ? token.computeStateId() : 0;
    expectedVersion = usesToken && token == null ? version : null;
    checkedTables.clear();
    unconfirmedDigests.clear();
    preparedTablesByIndex.clear();
    probeBatch = new ProbeBatch();
    isReadingRows = false;
    hasUnvalidatedRows = false;
    readSet = null;
    transactionId = Session.createStateId();
  }

  /** Also locks the definition of {@code table} until the transaction ends. */
  private void checkColumns(PublishedTable table) throws SQLException {
    if (checkedTables.contains(table)) {
      return;
    }
    lockTables(
        List.of(table),
        () -> {
          long startNanos = System.nanoTime();
          boolean hasSources = ServerSchemaReader.hasSources(table.signature());
          if (!dialect
              .readSignature(getConnection(), table.fromSql(), hasSources)
              .equals(table.signature())) {
            reportMismatch();
            throw new RewrittenException();
          }
          delays.recordRoundTrip(System.nanoTime() - startNanos);
        });
    checkedTables.add(table);
    unconfirmedDigests.putAll(table.digestsBySourceSql());
  }

  private void lockTables(List<PublishedTable> tables, DelayTracker.LockingStatement statement)
      throws SQLException {
    try {
      delays.lockTables(tables, statement);
    } catch (SQLException e) {
      throw translateDefinitionError(e);
    }
  }

  /** Has the catalog describe the tables again if {@code failure} shows one to be unreadable. */
  private SQLException translateDefinitionError(SQLException failure) {
    if (!ServerSchemaReader.isDefinitionError(failure)) {
      return failure;
    }
    reportMismatch();
    return (SQLException) new RewrittenException().initCause(failure);
  }

  private PreparedStatement prepareStatement(String sql, List<@Nullable Object> parameters)
      throws SQLException {
    PreparedStatement statement = dialect.prepareRead(getConnection(), sql);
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
  public @Nullable SlowAccess takeSlowAccess() {
    return delays.takeSlowAccess();
  }

  @Override
  public boolean isBlockingWriter() {
    return false;
  }

  @Override
  public void close() {
    var _ = stopWatchdog();
    Jdbc.closeConnection(connection == null ? null : connection.connection());
    connection = null;
  }

  private ServerConnection openConnection() throws SQLException {
    ServerConnection opened = connector.openConnection();
    connection = opened;
    opened.connection().setAutoCommit(false);
    expireDigest();
    return opened;
  }

  /** Returns whether the connection can run further statements. */
  private boolean stopWatchdog() {
    StatementWatchdog stopped = watchdog;
    watchdog = null;
    lastCursor = null;
    probeBatch = new ProbeBatch();
    return stopped == null || stopped.stopWatching();
  }

  private Connection getConnection() {
    return Objects.requireNonNull(connection).connection();
  }

  @Override
  public boolean isEmbedded() {
    return false;
  }
}
