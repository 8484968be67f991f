package org.peerquery.source;

import java.io.IOException;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Domain;
import org.peerquery.logic.OutputSources;
import org.peerquery.logic.Selection;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.Deadline;
import org.peerquery.model.PeerQueryException;
import org.peerquery.source.EvaluatorCounters.Counter;
import org.peerquery.source.SubqueryEvaluator.Task;
import org.slf4j.LoggerFactory;

/**
 * Answers tasks without SQL while an SQLite file is unchanged. Thread-safe.
 *
 * <p>An indexed column that requests often filter on gets a {@link ValueFilter}, built in the
 * background, which proves most tasks empty. Repeated small results are kept beside the filters. An
 * answer counts only if {@link #confirmContents}, called after the task arrived, finds the version
 * of the contents still current. Versions never recur, so that one was also current for everything
 * that was read into the contents, and no commit can be missed.
 */
final class VersionedCache {
  private static final int LOOKUPS_BEFORE_BUILD = 32;
  private static final int MAX_FILTERS = 8;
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

  /** The demand for a filter of one column. */
  private static final class Candidate {
    int lookupCount;
    Deadline nextBuild = Deadline.afterMillis(0);
  }

  /** What is known about one version of the file. */
  final class Contents implements OutputSources.SourceTest {
    private final SqliteFileWatch.@Nullable Version version;
    private final long fingerprint;
    private final long[] keys;
    private final ValueFilter[] filters;
    private final @Nullable ResultCache results;

    private Contents(
        SqliteFileWatch.@Nullable Version version,
        long fingerprint,
        long[] keys,
        ValueFilter[] filters,
        @Nullable ResultCache results) {
      this.results = results;
      this.version = version;
      this.fingerprint = fingerprint;
      this.keys = keys;
      this.filters = filters;
    }

    @Nullable SubqueryResult findResult(Task task) {
      return excludesTask(task)
          ? SubqueryResult.EMPTY
          : results == null ? null : results.findResult(task);
    }

    /** The snapshot of {@code result} must have begun after these contents were obtained. */
    void offerResult(Task task, SubqueryResult result) {
      if (results != null) {
        results.offerResult(task, result);
      }
    }

    private boolean excludesTask(Task task) {
      List<Selection.Filter> conditions = task.selection().filters();
      try {
        for (int index = 0; index < conditions.size(); index++) {
          if (OutputSources.excludesFilter(
              task.subquery(), fingerprint, conditions.get(index), this)) {
            return true;
          }
        }
        return false;
      } catch (PeerQueryException malformed) {
        // The worker decodes the subquery and reports it.
        return false;
      }
    }

    @Override
    public boolean excludesDomain(int tableIndex, int column, Domain domain) {
      long key = (long) tableIndex << Integer.SIZE | column;
      for (int index = 0; index < keys.length; index++) {
        if (keys[index] == key) {
          return filters[index].excludesDomain(domain);
        }
      }
      if (keys.length < MAX_FILTERS && ValueFilter.appliesTo(domain)) {
        recordLookup(key);
      }
      return false;
    }
  }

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
    return contents.fingerprint == catalog.getSchema().fingerprint()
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

  synchronized void closeCache() {
    closed = true;
    if (builder != null) {
      builder.interrupt();
    } else {
      closeWatch();
    }
  }

  private synchronized Contents dropContents(Contents stale) {
    if (current == stale) {
      current = createEmptyContents();
    }
    return current;
  }

  private Contents createEmptyContents() {
    return new Contents(
        null, catalog.getSchema().fingerprint(), new long[0], new ValueFilter[0], null);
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
    int count =
        previous.version != null && watch.isCurrent(previous.version) ? previous.keys.length : 0;
    if (watch.isCurrent(version)) {
      long[] keys = Arrays.copyOf(previous.keys, count + 1);
      ValueFilter[] filters = Arrays.copyOf(previous.filters, count + 1);
      keys[count] = key;
      filters[count] = filter;
      boolean hasViews = schema.tables().stream().anyMatch(PublishedTable::view);
      current =
          new Contents(
              version,
              schema.fingerprint(),
              keys,
              filters,
              count > 0 ? previous.results : hasViews ? null : new ResultCache());
      counters.addCount(Counter.FILTER_BUILDS, 1);
    }
  }

  private synchronized void finishBuild(Candidate candidate, long elapsedMillis) {
    candidate.lookupCount = 0;
    candidate.nextBuild =
        Deadline.afterMillis(
            Math.max(MIN_REBUILD_DELAY_MILLIS, elapsedMillis * REBUILD_DELAY_FACTOR));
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
