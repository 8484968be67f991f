package org.peerquery.storage.catalog;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Layout;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Row;
import org.peerquery.storage.config.PeerConfig;
import org.peerquery.storage.connector.Session;
import org.peerquery.storage.connector.server.ServerSession;
import org.peerquery.storage.connector.sqlite.OptimisticSession;
import org.peerquery.storage.summary.LookupCache;
import org.slf4j.LoggerFactory;

/** The published part of a member's database. Thread-safe. It holds no connection between calls. */
public final class Catalog {
  public static final long LOCK_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final long LOCK_TIMEOUT_MILLIS = 5000;

  /** Reads within one snapshot. */
  public interface SnapshotReader<T> {
    T readSnapshot(Session session, long schemaDigest) throws SQLException;
  }

  /** The code rows of {@code schema} are those of the data that {@code dataVersion} caches. */
  private record CodeRowCheck(Schema schema, LookupCache dataVersion) {}

  private final PeerConfig config;
  private final List<Consumer<Layout>> listeners = new CopyOnWriteArrayList<>();
  private volatile Schema schema;
  private volatile @Nullable CodeRowCheck lastCheck;

  private Catalog(PeerConfig config, Schema schema) {
    this.config = config;
    this.schema = schema;
  }

  /**
   * Throws {@code INVALID_CONFIGURATION} if {@code config} does not fit the database, or {@code
   * DATABASE_ERROR}.
   */
  public static Catalog openCatalog(PeerConfig config) {
    return new Catalog(
        config,
        readDatabase(
            config,
            (session, digest) ->
                new SchemaBuilder(
                        config,
                        session,
                        error -> {
                          throw error;
                        })
                    .buildSchema(digest)));
  }

  /**
   * Opens the catalog of a peer that has served before, and must start whatever state its database
   * is in. A table that no longer fits {@code config} is withheld. While the database cannot be
   * read, {@link #findLayout} is null and subqueries report {@code database_error}; the listeners
   * get the layout once it can.
   */
  public static Catalog openForServing(PeerConfig config) {
    Catalog catalog = new Catalog(config, Schema.UNKNOWN);
    try {
      catalog.refreshLayout();
    } catch (PeerQueryException e) {
      if (e.getCode() != ErrorCode.DATABASE_ERROR) {
        throw e;
      }
      LoggerFactory.getLogger(Catalog.class).warn("{}", e.getMessage());
    }
    return catalog;
  }

  /** Returns null until the database has been read once. */
  public @Nullable Layout findLayout() {
    Schema current = schema;
    return current.equals(Schema.UNKNOWN) ? null : current.layout();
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
    return readDatabase(config, this::resolveSchema).layout();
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
    scanStoredRows(
        tableIndex,
        rowLimit,
        (table, cells) -> {
          for (int column = 0; column < cells.length; column++) {
            Object cell = cells[column];
            if (cell != null && table.columns().get(column).losesValue(cell)) {
              counts[column]++;
            }
          }
        });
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
    Schema current = schema;
    return matchesSnapshot(current, session, digest) ? current : rebuildSchema(session, digest);
  }

  @SuppressWarnings("ReferenceEquality")
  private boolean matchesSnapshot(Schema candidate, Session session, long digest)
      throws SQLException {
    if (candidate.digest() != digest || candidate.codeTables().isEmpty()) {
      return candidate.digest() == digest;
    }
    LookupCache dataVersion = session.findLookupCache();
    CodeRowCheck last = lastCheck;
    if (last != null && last.schema() == candidate && last.dataVersion() == dataVersion) {
      return true;
    }
    if (!CodeRows.matchSchema(session, candidate)) {
      return false;
    }
    // A view can change without a commit, as one that reads the clock does.
    if (dataVersion != null && candidate.codeTables().stream().noneMatch(PublishedTable::view)) {
      lastCheck = new CodeRowCheck(candidate, dataVersion);
    }
    return true;
  }

  private synchronized Schema rebuildSchema(Session session, long digest) throws SQLException {
    Schema previous = schema;
    if (matchesSnapshot(previous, session, digest)) {
      return previous;
    }
    Schema rebuilt =
        new SchemaBuilder(
                config,
                session,
                error ->
                    LoggerFactory.getLogger(Catalog.class)
                        .warn("Withholding a table. {}", error.getMessage()))
            .buildSchema(digest);
    session.checkSnapshot();
    schema = rebuilt;
    if (previous.equals(Schema.UNKNOWN) || !rebuilt.layout().equals(previous.layout())) {
      listeners.forEach(listener -> listener.accept(rebuilt.layout()));
    }
    return rebuilt;
  }

  public static Session createSession(PeerConfig config) {
    return isEmbedded(config)
        ? new OptimisticSession(resolveFile(config))
        : new ServerSession(config);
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
    Deadline lockDeadline = Deadline.afterMillis(LOCK_TIMEOUT_MILLIS);
    try (Session session = createSession(config)) {
      while (true) {
        try {
          session.preferLocks();
          T result = reader.readSnapshot(session, session.beginSnapshot(() -> false));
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
      throw new PeerQueryException(
          ErrorCode.DATABASE_ERROR,
          "Cannot read the database %s: %s. Check `database` in %s."
              .formatted(
                  config.database(),
                  String.valueOf(e.getMessage()).replaceFirst("\\.$", ""),
                  config.file()),
          e);
    }
  }

  /** Returns whether the database is an SQLite file, which this process reads itself. */
  public static boolean isEmbedded(PeerConfig config) {
    String location = config.database().location();
    return location.startsWith("jdbc:sqlite:")
        || !(location.startsWith("jdbc:") || location.contains("://"));
  }
}
