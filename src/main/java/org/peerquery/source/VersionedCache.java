package org.peerquery.source;

import java.io.IOException;
import java.sql.SQLException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.source.EvaluatorCounters.Counter;
import org.slf4j.LoggerFactory;

/**
 * Answers tasks without SQL while an SQLite file is unchanged. Thread-safe.
 *
 * <p>An indexed column that requests often filter on gets a {@link ValueFilter}, built in the
 * background, which proves most tasks empty. An answer counts only if {@link #confirmContents},
 * called after the task arrived, finds the version of the contents still current. Versions never
 * recur, so that one was also current for everything that was read into the contents, and no commit
 * can be missed.
 */
final class VersionedCache {
  private static final int LOOKUPS_BEFORE_BUILD = 32;
  private static final int MAX_TRACKED_COLUMNS = 256;
  private static final long BUILD_TIMEOUT_MILLIS = 20_000;
  private static final long BUILD_WORK_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long BUILD_LOCK_HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /**
   * A column is not read again for this many times as long as its last build took, and for the
   * minimum.
   */
  private static final int REBUILD_DELAY_FACTOR = 50;

  private static final long MIN_REBUILD_DELAY_MILLIS = 1000;

  /**
   * The delay doubles while each build is needed again as soon as it is allowed, as for a column
   * that is too large or a file that is often written.
   */
  private static final int MAX_BACKOFF_FACTOR = 64;

  /** The demand for a filter of one column. */
  private static final class Candidate {
    int lookupCount;
    int backoffFactor = 1;
    Deadline nextBuild = Deadline.afterMillis(0);
    Deadline backoffReset = Deadline.afterMillis(0);
  }

  /** What is known about one version of the file. */
  record Contents(SqliteFileWatch.@Nullable Version version, DataSummary summary) {}

  private final Catalog catalog;
  private final EvaluatorCounters counters;
  private final SqliteFileWatch watch;
  private final Map<Long, Candidate> candidates = new HashMap<>();
  private volatile Contents current;
  private @Nullable Thread builder;
  private boolean closed;

  VersionedCache(Catalog catalog, EvaluatorCounters counters) {
    this.catalog = catalog;
    this.counters = counters;
    this.watch = new SqliteFileWatch(Catalog.resolveFile(catalog.getConfig()));
    this.current = createEmptyContents();
  }

  Contents getContents() {
    Contents contents = current;
    return contents.summary.getFingerprint() == catalog.getSchema().fingerprint()
        ? contents
        : dropContents(contents);
  }

  /**
   * Returns whether the database is unlocked and still as {@code contents} describe it. Drops them
   * if it has changed.
   */
  boolean confirmContents(Contents contents) {
    SqliteFileWatch.Status status =
        contents.version == null
            ? SqliteFileWatch.Status.CHANGED
            : watch.checkVersion(contents.version);
    if (status == SqliteFileWatch.Status.CHANGED) {
      dropContents(contents);
    }
    return status == SqliteFileWatch.Status.CURRENT;
  }

  /** Returns the summary if it has a filter and describes the database as it is now. */
  @Nullable DataSummary findCurrentSummary() {
    Contents contents = getContents();
    return contents.version != null && confirmContents(contents) ? contents.summary : null;
  }

  synchronized void closeCache() {
    closed = true;
    if (builder != null) {
      builder.interrupt();
    } else {
      closeWatch();
    }
  }

  private synchronized Contents dropContents(Contents stale) {
    if (current.summary == stale.summary) {
      current = createEmptyContents();
    }
    return current;
  }

  private Contents createEmptyContents() {
    return new Contents(null, DataSummary.createEmpty(catalog.getSchema(), this::recordLookup));
  }

  private synchronized void recordLookup(long key) {
    if (findIndexedColumn(catalog.getSchema(), key) == null
        || candidates.size() >= MAX_TRACKED_COLUMNS) {
      return;
    }
    Candidate candidate = candidates.computeIfAbsent(key, _ -> new Candidate());
    candidate.lookupCount = Math.min(candidate.lookupCount + 1, LOOKUPS_BEFORE_BUILD);
    if (candidate.lookupCount == LOOKUPS_BEFORE_BUILD
        && builder == null
        && !closed
        && candidate.nextBuild.isExpired()) {
      builder =
          Thread.ofPlatform()
              .name("subquery-filter")
              .daemon()
              .start(() -> runBuild(key, candidate));
    }
  }

  private void runBuild(long key, Candidate candidate) {
    long startNanos = System.nanoTime();
    try (Session session = Catalog.createSession(catalog.getConfig())) {
      buildFilter(session, key);
    } catch (SQLException | IOException | WorkBudget.StoppedException e) {
      LoggerFactory.getLogger(VersionedCache.class)
          .debug("Lookups continue in SQL without a value filter", e);
    } finally {
      finishBuild(candidate, TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
    }
  }

  private void buildFilter(Session session, long key) throws SQLException, IOException {
    SqliteFileWatch.Version version = watch.readVersion();
    if (version == null) {
      return;
    }
    WorkBudget budget =
        new WorkBudget(
            Deadline.afterMillis(BUILD_TIMEOUT_MILLIS),
            BUILD_WORK_NANOS,
            BUILD_LOCK_HOLD_NANOS,
            session);
    Schema schema = catalog.resolveSchema(session, session.beginSnapshot(budget::pollFromEngine));
    PublishedColumn column = findIndexedColumn(schema, key);
    if (column == null) {
      return;
    }
    int columnIndex = (int) key;
    BitSet columns = new BitSet();
    columns.set(columnIndex);
    ValueFilter filter = new ValueFilter();
    try (Cursor cursor =
        session.openCursor(
            schema.tables().get((int) (key >>> Integer.SIZE)),
            columns,
            new Probe(Probe.Kind.DISTINCT, columnIndex, List.of()))) {
      while (cursor.advanceRow()) {
        budget.chargeRows(1);
        Object value = column.convertValue(cursor.readValue(columnIndex));
        if (value != null && !filter.addValue(value)) {
          return;
        }
      }
    }
    filter.shrinkWords();
    addFilter(version, schema, key, filter);
  }

  private synchronized void addFilter(
      SqliteFileWatch.Version version, Schema schema, long key, ValueFilter filter) {
    Contents previous = current;
    DataSummary summary =
        previous.version != null && watch.isCurrent(previous.version)
            ? previous.summary
            : DataSummary.createEmpty(schema, this::recordLookup);
    if (watch.isCurrent(version)) {
      current = new Contents(version, summary.withFilter(key, filter));
      counters.addCount(Counter.FILTER_BUILDS, 1);
    }
  }

  private synchronized void finishBuild(Candidate candidate, long elapsedMillis) {
    candidate.lookupCount = 0;
    candidate.backoffFactor =
        candidate.backoffReset.isExpired()
            ? 1
            : Math.min(2 * candidate.backoffFactor, MAX_BACKOFF_FACTOR);
    long delayMillis =
        candidate.backoffFactor
            * Math.max(MIN_REBUILD_DELAY_MILLIS, elapsedMillis * REBUILD_DELAY_FACTOR);
    candidate.nextBuild = Deadline.afterMillis(delayMillis);
    candidate.backoffReset = Deadline.afterMillis(2 * delayMillis);
    builder = null;
    if (closed) {
      closeWatch();
    }
  }

  private void closeWatch() {
    try {
      watch.closeFile();
    } catch (IOException e) {
      LoggerFactory.getLogger(VersionedCache.class).debug("Closing the database file failed", e);
    }
  }

  /**
   * A view can change without a commit, as one that reads the clock does, so nothing of it is
   * cached.
   */
  private static @Nullable PublishedColumn findIndexedColumn(Schema schema, long key) {
    int tableIndex = (int) (key >>> Integer.SIZE);
    PublishedTable table =
        tableIndex < schema.tables().size() ? schema.tables().get(tableIndex) : null;
    return table != null
            && !table.view()
            && (int) key < table.columns().size()
            && table.columns().get((int) key).stored().indexed()
        ? table.columns().get((int) key)
        : null;
  }
}
