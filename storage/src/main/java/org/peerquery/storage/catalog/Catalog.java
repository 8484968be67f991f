package org.peerquery.storage.catalog;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Layout;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Row;
import org.peerquery.storage.catalog.AcceptanceFilter.Command;
import org.peerquery.storage.config.PeerConfig;
import org.peerquery.storage.connector.Session;
import org.peerquery.storage.connector.StateWatch;
import org.peerquery.storage.connector.server.ServerSession;
import org.peerquery.storage.connector.server.ServerWatch;
import org.peerquery.storage.connector.sqlite.OptimisticSession;
import org.slf4j.LoggerFactory;

/** The published part of a member's database. Thread-safe. It holds no connection between calls. */
public final class Catalog {
  public static final long LOCK_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final long LOCK_TIMEOUT_MILLIS = 5000;
  private static final long KEY_SAMPLE_TIMEOUT_MILLIS = 10_000;

  /** Reading withheld tables again takes at most one part in this many of the time. */
  private static final int RETRY_INTERVAL_FACTOR = 10;

  /** Reads within one snapshot. */
  public interface SnapshotReader<T> {
    T readSnapshot(Session session, long schemaDigest) throws SQLException;
  }

  /**
   * What may be published, and where changes of that are saved.
   *
   * @param accepted null to accept all that the database has when it is first read
   * @param store must have saved its argument durably when it returns
   */
  public record Acceptance(@Nullable AcceptedLayout accepted, Consumer<AcceptedLayout> store) {}

  /** The code rows of {@code schema} are those of the state with {@code stateId}. */
  private record CodeRowCheck(Schema schema, long stateId) {}

  private final PeerConfig config;
  private final List<Consumer<Layout>> listeners = new CopyOnWriteArrayList<>();
  private volatile Schema schema;

  private final ReentrantLock schemaLock = new ReentrantLock();

  /** Written under {@code schemaLock}. */
  private volatile @Nullable Acceptance acceptance;

  private volatile @Nullable CodeRowCheck lastCheck;

  /**
   * The id of the last state in which a key check passed, or 0 if that has none, by its queries. A
   * new schema repeats only the other checks.
   */
  private final Map<List<String>, Long> stateIdsByKeyCheckSqls = new ConcurrentHashMap<>();

  /** The id of the last state in which each check of the schema passed. */
  private final Map<SpellingCheck, Long> stateIdsBySpellingCheck = new ConcurrentHashMap<>();

  /** The {@code fromSql} of each table in which a {@link NormalFormMonitor} found a collision. */
  private final Set<String> collidingTableSqls = ConcurrentHashMap.newKeySet();

  /** Whether a check of keys or spellings has failed since {@code schema} was built. */
  private volatile boolean hasFailedKeyCheck;

  /** When to rebuild a schema that withholds a table for a reason outside its digest, or null. */
  private volatile @Nullable Deadline retryDeadline;

  /** Guarded by {@code schemaLock}. */
  private long retryIntervalMillis;

  private Catalog(PeerConfig config, Schema schema) {
    this.config = config;
    this.schema = schema;
    recordKeyChecks(schema);
  }

  private void recordKeyChecks(Schema built) {
    List<List<String>> passedSqls = built.keyChecks().stream().map(Schema.KeyCheck::sqls).toList();
    stateIdsByKeyCheckSqls.keySet().retainAll(passedSqls);
    passedSqls.forEach(sqls -> stateIdsByKeyCheckSqls.putIfAbsent(sqls, 0L));
    stateIdsBySpellingCheck
        .keySet()
        .retainAll(
            built.tables().stream().flatMap(table -> table.spellingChecks().stream()).toList());
  }

  /**
   * Throws {@code INVALID_CONFIGURATION} if {@code config} does not fit the database, or {@code
   * DATABASE_ERROR}.
   */
  public static Catalog openCatalog(PeerConfig config) {
    Catalog catalog =
        new Catalog(
            config,
            readDatabase(
                config,
                (session, digest) ->
                    new SchemaBuilder(
                            config,
                            session,
                            new AcceptanceFilter(AcceptedLayout.EMPTY, Command.ALL),
                            Set.of(),
                            Set.of(),
                            error -> {
                              throw error;
                            })
                        .buildSchema(digest)));
    catalog.sampleTextKeys();
    return catalog;
  }

  /**
   * Opens the catalog of a peer that has served before, and must start whatever state its database
   * is in. A table that no longer fits {@code config} is withheld. While the database cannot be
   * read, {@link #findLayout} is null and subqueries report {@code database_error}; the listeners
   * get the layout once it can.
   *
   * @param acceptance null to publish all that {@code config} covers until {@link #restrictLayout}
   */
  public static Catalog openForServing(PeerConfig config, @Nullable Acceptance acceptance) {
    Catalog catalog = new Catalog(config, Schema.UNKNOWN);
    catalog.acceptance = acceptance;
    catalog.refreshIfReadable();
    catalog.sampleTextKeys();
    return catalog;
  }

  /**
   * Returns the catalog of data that never changes, whose sessions report the digest of {@code
   * schema}.
   */
  public static Catalog ofFixedSchema(PeerConfig config, Schema schema) {
    return new Catalog(config, schema);
  }

  /** From now on, publishes only what {@code initial} accepts or {@code peer.yaml} names. */
  public void restrictLayout(Acceptance initial) {
    schemaLock.lock();
    try {
      if (initial.accepted() != null) {
        initial.store().accept(initial.accepted());
      }
      acceptance = initial;
      if (initial.accepted() == null && !schema.equals(Schema.UNKNOWN)) {
        saveAccepted(schema);
        return;
      }
      schema = Schema.UNKNOWN;
    } finally {
      schemaLock.unlock();
    }
    refreshIfReadable();
  }

  /** Accepts every table and column that the database has now, and returns the new names. */
  public List<String> acceptLayout() {
    return runCommand(Command.ALL);
  }

  /**
   * Accepts what the accepted columns of the view {@code name} read now, and returns those that
   * were withheld. Throws {@code NOT_FOUND} if no such view can be withheld.
   */
  public List<String> acceptView(String name) {
    refreshWithoutKeyChecks();
    String viewName = StoredTables.findName(getAcceptedLayout().listViewNames(), name);
    if (viewName == null) {
      throw new PeerQueryException(
          ErrorCode.NOT_FOUND,
          "`%s` is not a withheld view of this peer; `peerquery status` names those"
              .formatted(name));
    }
    return runCommand(new Command(/* acceptsAll= */ false, viewName));
  }

  private List<String> runCommand(Command command) {
    SnapshotReader<List<String>> reader =
        (session, digest) -> acceptSchema(session, digest, command);
    return readDatabase(config, (session, digest) -> readWithSchemaLock(session, digest, reader));
  }

  private List<String> acceptSchema(Session session, long digest, Command command)
      throws SQLException {
    if (acceptance == null) {
      throw new PeerQueryException(
          ErrorCode.UNAVAILABLE,
          "the peer has not read its saved layout yet; repeat this once it is ready");
    }
    List<String> names = rebuildSchema(session, digest).omissions().unacceptedNames();
    List<String> remainingNames =
        replaceSchema(session, digest, command).omissions().unacceptedNames();
    return names.stream().filter(name -> !remainingNames.contains(name)).toList();
  }

  /**
   * Holds no table while it waits for {@code schemaLock}. The lock's owner can be queued behind a
   * member's {@code RENAME TABLE} that waits for such a table, and no server detects that deadlock.
   */
  private <T> T readWithSchemaLock(Session session, long digest, SnapshotReader<T> reader)
      throws SQLException {
    List<PublishedTable> releasedTables = List.of();
    if (!schemaLock.tryLock()) {
      releasedTables = session.releaseTables();
      schemaLock.lock();
    }
    try {
      if (!releasedTables.isEmpty()) {
        session.prepareTables(releasedTables);
      }
      return reader.readSnapshot(session, digest);
    } finally {
      schemaLock.unlock();
    }
  }

  private void refreshIfReadable() {
    try {
      refreshWithoutKeyChecks();
    } catch (PeerQueryException e) {
      if (e.getCode() != ErrorCode.DATABASE_ERROR) {
        throw e;
      }
      LoggerFactory.getLogger(Catalog.class).warn("{}", e.getMessage());
    }
  }

  /** Returns null until the database has been read once. */
  public @Nullable Layout findLayout() {
    Schema current = schema;
    return current.equals(Schema.UNKNOWN) ? null : current.layout();
  }

  /** Returns the accepted names, also while the database cannot be read. */
  public AcceptedLayout getAcceptedLayout() {
    Acceptance current = acceptance;
    AcceptedLayout accepted = current == null ? null : current.accepted();
    return accepted == null ? AcceptedLayout.EMPTY : accepted;
  }

  public PeerConfig getConfig() {
    return config;
  }

  /** Returns the layout as of the last access to the database. */
  public Layout getLayout() {
    return schema.layout();
  }

  /** Reads the schema now, tells the listeners of any change, and returns the layout. */
  public Layout refreshLayout() {
    return readDatabase(config, this::resolveSchemaAndKeys).layout();
  }

  /** Like {@link #refreshLayout}, without the key checks, which can scan a table. */
  public Layout refreshWithoutKeyChecks() {
    return readDatabase(config, this::resolveSchema).layout();
  }

  private Schema resolveSchemaAndKeys(Session session, long digest) throws SQLException {
    Schema current = resolveSchema(session, digest);
    List<PublishedTable> tables =
        Stream.concat(
                current.keyChecks().stream().map(Schema.KeyCheck::table),
                current.tables().stream().filter(table -> !table.spellingChecks().isEmpty()))
            .distinct()
            .toList();
    if (tables.isEmpty()) {
      return current;
    }
    session.prepareTables(tables);
    return verifyKeys(current, session, tables) ? current : resolveSchema(session, digest);
  }

  /**
   * Returns whether the primary keys that {@code candidate} gives the prepared {@code tables} are
   * unique in the snapshot of {@code session}, and their spellings are its own. If not, the next
   * {@link #resolveSchema} builds the schema again. A check can scan its table once for each state,
   * so a subquery runs it only for a row that a {@link PublishedTable.KeyMonitor} reports.
   */
  public boolean verifyKeys(Schema candidate, Session session, List<PublishedTable> tables)
      throws SQLException {
    for (Schema.KeyCheck check : candidate.keyChecks()) {
      if (tables.stream().noneMatch(table -> table.index() == check.table().index())) {
        continue;
      }
      long stateId = session.findStableStateId(check.table());
      if (stateId != 0 && stateIdsByKeyCheckSqls.getOrDefault(check.sqls(), 0L) == stateId) {
        continue;
      }
      if (!session.passesKeyCheck(check.sqls())) {
        stateIdsByKeyCheckSqls.remove(check.sqls());
        hasFailedKeyCheck = true;
        return false;
      }
      stateIdsByKeyCheckSqls.put(check.sqls(), stateId);
    }
    return verifySpellings(session, tables);
  }

  private boolean verifySpellings(Session session, List<PublishedTable> tables)
      throws SQLException {
    Set<SpellingCheck> seenChecks = new HashSet<>();
    for (PublishedTable table : tables) {
      for (SpellingCheck check : table.spellingChecks()) {
        if (seenChecks.add(check) && !passesSpellingCheck(session, table, check)) {
          return false;
        }
      }
    }
    return true;
  }

  /**
   * Returns whether the columns of the prepared {@code table} that pass {@code columnFilter} have
   * the spellings of the snapshot of {@code session}. If not, the next {@link #resolveSchema}
   * builds the schema again. A check scans the tables of its foreign keys once for each state.
   */
  public boolean verifySpellings(Session session, PublishedTable table, IntPredicate columnFilter)
      throws SQLException {
    for (SpellingCheck check : table.spellingChecks()) {
      if (check.listMappedColumns().stream()
              .anyMatch(
                  id -> id.tableIndex() == table.index() && columnFilter.test(id.columnIndex()))
          && !passesSpellingCheck(session, table, check)) {
        return false;
      }
    }
    return true;
  }

  private boolean passesSpellingCheck(Session session, PublishedTable table, SpellingCheck check)
      throws SQLException {
    long stateId = session.findStableStateId(table);
    if (stateId != 0 && stateIdsBySpellingCheck.getOrDefault(check, 0L) == stateId) {
      return true;
    }
    if (!check.matchesSnapshot(session)) {
      hasFailedKeyCheck = true;
      return false;
    }
    stateIdsBySpellingCheck.put(check, stateId);
    return true;
  }

  /** Returns a monitor for the keys that are read from the snapshot of {@code session}. */
  public NormalFormMonitor createNormalFormMonitor(
      Schema candidate, Session session, NormalFormMonitor.RowListener rowListener) {
    return new NormalFormMonitor(
        candidate,
        session,
        rowListener,
        table -> {
          if (collidingTableSqls.add(table.fromSql())) {
            LoggerFactory.getLogger(Catalog.class)
                .warn(
                    "Two primary keys of {} differ only in Unicode normal form, so the table is published without a key. Change one of them and restart the peer.",
                    table.fromSql());
          }
          hasFailedKeyCheck = true;
        });
  }

  /**
   * Keeps the ended key of a small table from returning with each start. No answer depends on this,
   * since each reader monitors its own rows.
   */
  private void sampleTextKeys() {
    Schema sampled = schema;
    Deque<PublishedTable> tables = new ArrayDeque<>(sampled.tables());
    tables.removeIf(table -> !NormalFormMonitor.isMonitored(sampled, table));
    Deadline deadline = Deadline.afterMillis(KEY_SAMPLE_TIMEOUT_MILLIS);
    while (!tables.isEmpty() && !deadline.isExpired()) {
      PublishedTable table = tables.removeFirst();
      try {
        var _ =
            readDatabase(
                config,
                deadline::isExpired,
                (session, _) -> {
                  if (!collidingTableSqls.contains(table.fromSql())) {
                    session.prepareTables(List.of(table));
                    createNormalFormMonitor(sampled, session, () -> {}).verifySample(table);
                  }
                  return table;
                });
      } catch (PeerQueryException e) {
        LoggerFactory.getLogger(Catalog.class).debug("A sample of keys ended early", e);
      }
    }
    if (hasFailedKeyCheck) {
      refreshIfReadable();
    }
  }

  /**
   * {@code listener} receives each new layout in order, on the thread that noticed it, and must not
   * block.
   */
  public void addLayoutListener(Consumer<Layout> listener) {
    listeners.add(listener);
  }

  /**
   * Streams the rows of the table at {@code tableIndex} in {@link #getLayout}, from one snapshot.
   */
  public void scanTable(int tableIndex, Consumer<Row> consumer) {
    scanStoredRows(
        tableIndex, Long.MAX_VALUE, (table, cells) -> consumer.accept(table.convertRow(cells)));
  }

  /**
   * Counts by column the values of the first {@code rowLimit} stored rows that read as NULL because
   * they are invalid for its type.
   */
  public long[] countInvalidValues(int tableIndex, long rowLimit) {
    long[] counts = new long[schema.tables().get(tableIndex).columns().size()];
    scanStoredRows(tableIndex, rowLimit, (table, cells) -> table.countLostValues(cells, counts));
    return counts;
  }

  private void scanStoredRows(
      int tableIndex, long rowLimit, BiConsumer<PublishedTable, @Nullable Object[]> consumer) {
    long expectedFingerprint = schema.fingerprint();
    readDatabase(
        config,
        (session, digest) -> {
          Schema current = resolveSchema(session, digest);
          if (current.fingerprint() != expectedFingerprint) {
            throw new SQLException("its layout changed; repeat the request");
          }
          PublishedTable table = current.tables().get(tableIndex);
          TableScan.scanCells(session, table, rowLimit, cells -> consumer.accept(table, cells));
          return current;
        });
  }

  /**
   * Returns the schema of the snapshot that {@code session} holds, code rows included. A plan for
   * other code rows has another fingerprint, and so is never run on that snapshot.
   */
  public Schema resolveSchema(Session session, long digest) throws SQLException {
    Deadline retry = retryDeadline;
    if (retry != null && retry.isExpired() && schemaLock.tryLock()) {
      try {
        return replaceSchema(session, digest, Command.NONE);
      } finally {
        schemaLock.unlock();
      }
    }
    Schema current = schema;
    return matchesSnapshot(current, session, digest)
        ? current
        : readWithSchemaLock(session, digest, this::rebuildSchema);
  }

  /** Returns whether {@code candidate} describes the snapshot, whose schema has {@code digest}. */
  public boolean matchesSnapshot(Schema candidate, Session session, long digest)
      throws SQLException {
    return candidate.digest() == digest
        && !hasFailedKeyCheck
        && matchesCodeRows(candidate, session);
  }

  /** Returns whether the snapshot of {@code session} holds the code rows of {@code candidate}. */
  @SuppressWarnings("ReferenceEquality")
  public boolean matchesCodeRows(Schema candidate, Session session) throws SQLException {
    if (candidate.codeTables().isEmpty()) {
      return true;
    }
    long stateId = session.hasStableStateId() ? session.getStateId() : 0;
    CodeRowCheck last = lastCheck;
    if (last != null && last.schema() == candidate && last.stateId() == stateId) {
      return true;
    }
    if (!CodeRows.matchSchema(session, candidate)
        || !verifySpellings(session, candidate.codeTables())) {
      return false;
    }
    if (stateId != 0 && candidate.codeTables().stream().noneMatch(PublishedTable::isVolatile)) {
      lastCheck = new CodeRowCheck(candidate, stateId);
    }
    return true;
  }

  private Schema rebuildSchema(Session session, long digest) throws SQLException {
    return matchesSnapshot(schema, session, digest)
        ? schema
        : replaceSchema(session, digest, Command.NONE);
  }

  private Schema replaceSchema(Session session, long digest, Command command) throws SQLException {
    Schema previous = schema;
    Schema rebuilt = buildSchema(session, digest, command);
    recordKeyChecks(rebuilt);
    hasFailedKeyCheck = false;
    if (rebuilt.equals(previous)) {
      return previous;
    }
    for (String problem : rebuilt.omissions().problems()) {
      if (!previous.omissions().problems().contains(problem)) {
        LoggerFactory.getLogger(Catalog.class).warn("Withholding a table. {}", problem);
      }
    }
    saveAccepted(rebuilt);
    schema = rebuilt;
    List<String> unacceptedNames = rebuilt.omissions().unacceptedNames();
    if (!previous.omissions().unacceptedNames().containsAll(unacceptedNames)) {
      LoggerFactory.getLogger(Catalog.class)
          .warn(
              "New in the database and not published: {}. To publish them, run `peerquery peer accept-layout`.",
              String.join(", ", unacceptedNames));
    }
    if (previous.equals(Schema.UNKNOWN) || !rebuilt.layout().equals(previous.layout())) {
      listeners.forEach(listener -> listener.accept(rebuilt.layout()));
    }
    return rebuilt;
  }

  private Schema buildSchema(Session session, long digest, Command command) throws SQLException {
    AcceptedLayout accepted = acceptance == null ? null : acceptance.accepted();
    long startNanos = System.nanoTime();
    try {
      SchemaBuilder builder =
          new SchemaBuilder(
              config,
              session,
              accepted == null
                  ? new AcceptanceFilter(AcceptedLayout.EMPTY, Command.ALL)
                  : new AcceptanceFilter(accepted, command),
              stateIdsByKeyCheckSqls.keySet(),
              collidingTableSqls,
              _ -> {});
      Schema built = builder.buildSchema(digest);
      session.checkSnapshot();
      retryIntervalMillis = builder.getRetryIntervalMillis();
      return built;
    } finally {
      long buildMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
      retryDeadline =
          retryIntervalMillis == 0
              ? null
              : Deadline.afterMillis(
                  Math.max(retryIntervalMillis, buildMillis * RETRY_INTERVAL_FACTOR));
    }
  }

  private void saveAccepted(Schema built) {
    AcceptedLayout accepted = built.omissions().accepted();
    if (acceptance != null && !accepted.equals(acceptance.accepted())) {
      acceptance.store().accept(accepted);
      acceptance = new Acceptance(accepted, acceptance.store());
    }
  }

  public static Session createSession(PeerConfig config) {
    return createSession(config, null);
  }

  /** The snapshots of the session have the state ids of the versions of {@code watch}. */
  public static Session createSession(PeerConfig config, @Nullable StateWatch watch) {
    return isEmbedded(config)
        ? new OptimisticSession(resolveFile(config))
        : new ServerSession(config, watch instanceof ServerWatch serverWatch ? serverWatch : null);
  }

  public static Path resolveFile(PeerConfig config) {
    return config
        .file()
        .toAbsolutePath()
        .resolveSibling(config.database().location().replaceFirst("^jdbc:sqlite:", ""));
  }

  public Schema getSchema() {
    return schema;
  }

  public static <T> T readDatabase(PeerConfig config, SnapshotReader<T> reader) {
    return readDatabase(config, () -> false, reader);
  }

  /** SQL that runs while {@code interruption} holds fails. */
  static <T> T readDatabase(
      PeerConfig config, BooleanSupplier interruption, SnapshotReader<T> reader) {
    Deadline lockDeadline = Deadline.afterMillis(LOCK_TIMEOUT_MILLIS);
    try (Session session = createSession(config)) {
      while (true) {
        try {
          session.preferLocks();
          T result = reader.readSnapshot(session, session.beginSnapshot(interruption));
          session.checkSnapshot();
          return result;
        } catch (SQLException e) {
          if (!session.isLockConflict(e) || lockDeadline.isExpired()) {
            throw e;
          }
          session.close();
          LockSupport.parkNanos(LOCK_RETRY_NANOS);
        }
      }
    } catch (SQLException e) {
      throw createReadError(config, e);
    }
  }

  public static PeerQueryException createReadError(PeerConfig config, SQLException cause) {
    return new PeerQueryException(
        ErrorCode.DATABASE_ERROR,
        "Cannot read the database %s: %s. Check `database` in %s."
            .formatted(
                config.database(),
                String.valueOf(cause.getMessage()).replaceFirst("\\.$", ""),
                config.file()),
        cause);
  }

  /** Returns whether the database is an SQLite file, which this process reads itself. */
  public static boolean isEmbedded(PeerConfig config) {
    return config.database().isEmbedded();
  }
}
