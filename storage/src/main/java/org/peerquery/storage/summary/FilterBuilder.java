package org.peerquery.storage.summary;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.DaemonThreads;
import org.peerquery.model.Deadline;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.catalog.PublishedColumn;
import org.peerquery.storage.catalog.PublishedTable;
import org.peerquery.storage.catalog.Schema;
import org.peerquery.storage.connector.DistinctValues;
import org.peerquery.storage.connector.Session;
import org.peerquery.storage.connector.StateWatch;
import org.peerquery.storage.connector.StateWatch.Version;
import org.peerquery.storage.scheduler.Threads;
import org.peerquery.storage.scheduler.WorkBudget;
import org.slf4j.LoggerFactory;

/**
 * Builds the {@link BloomFilter value filters} of often searched columns, one at a time, on a
 * thread and a connection of their own. Thread-safe.
 *
 * <p>A commit drops all filters, unless the {@link ChangeScanner} keeps them. A column is read
 * again only once its lookups in one version have cost as much as its last build, so rebuilding at
 * most doubles the work of having no filter, and a file that is often written gets none
 * (journal/writes.md).
 */
final class FilterBuilder {
  private static final int MIN_LOOKUPS_BEFORE_BUILD = 2;

  /**
   * What a filter saves a subquery without rows, as {@link WorkBudget} counts work. A coordinator
   * then neither assembles nor sends it.
   */
  private static final long LOOKUP_WORK_NANOS = 300_000;

  /** The CPU time of such a subquery at a server, its peer and the coordinator together. */
  private static final long SERVER_LOOKUP_NANOS = 2_000_000;

  private static final int MAX_TRACKED_COLUMNS = 256;
  private static final long BUILD_TIMEOUT_MILLIS = 60_000;
  private static final long BUILD_WORK_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long BUILD_LOCK_HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  interface FilterListener {
    /**
     * {@code filter} has the values of {@code version} in the column {@code key} of {@code schema}.
     */
    void handleFilter(Version version, Schema schema, long key, BloomFilter filter);
  }

  /** The demand for a filter of one column. */
  private static final class Candidate {
    long lookupCount;
    long requiredLookupCount = MIN_LOOKUPS_BEFORE_BUILD;
  }

  private final Catalog catalog;
  private final StateWatch watch;
  private final FilterListener listener;
  private final Map<Long, Candidate> candidates = new HashMap<>();
  private @Nullable Thread thread;
  private boolean closed;

  FilterBuilder(Catalog catalog, StateWatch watch, FilterListener listener) {
    this.watch = watch;
    this.catalog = catalog;
    this.listener = listener;
  }

  /** Counts a lookup in the column with the {@link DataSummary} key {@code key}. */
  synchronized void recordLookup(Version version, long key) {
    Candidate candidate = candidates.get(key);
    if (candidate == null) {
      if (candidates.size() < MAX_TRACKED_COLUMNS
          && findFilteredColumn(catalog.getSchema(), key) != null) {
        candidates.put(key, new Candidate());
      }
    } else if (++candidate.lookupCount >= candidate.requiredLookupCount
        && thread == null
        && !closed) {
      Thread builder =
          DaemonThreads.createReplaceableBuilder()
              .name("subquery-filter")
              .unstarted(() -> runBuild(version, key, candidate));
      thread = DaemonThreads.tryStartThread(builder) ? builder : null;
    }
  }

  synchronized void resetLookupCounts() {
    candidates.values().forEach(candidate -> candidate.lookupCount = 0);
  }

  void closeBuilder() {
    Thread running;
    synchronized (this) {
      closed = true;
      running = thread;
    }
    if (running != null) {
      running.interrupt();
      Threads.joinThreads(List.of(running));
    }
  }

  private void runBuild(Version version, long key, Candidate candidate) {
    Session session = Catalog.createSession(catalog.getConfig(), watch);
    WorkBudget budget =
        new WorkBudget(
            Deadline.afterMillis(BUILD_TIMEOUT_MILLIS),
            BUILD_WORK_NANOS,
            BUILD_LOCK_HOLD_NANOS,
            session);
    BloomFilter filter = null;
    long startNanos = System.nanoTime();
    try {
      Schema schema;
      try (session) {
        schema = catalog.resolveSchema(session, session.beginSnapshot(budget::pollFromEngine));
        filter = buildFilter(catalog, session, version, schema, key, budget);
      }
      if (filter != null) {
        listener.handleFilter(version, schema, key, filter);
      }
    } catch (SQLException | WorkBudget.StoppedException e) {
      LoggerFactory.getLogger(FilterBuilder.class)
          .debug("Lookups continue in SQL without a value filter", e);
    } finally {
      long costInLookups =
          session.isEmbedded()
              ? budget.getWorkNanos() / LOOKUP_WORK_NANOS
              : (System.nanoTime() - startNanos) / SERVER_LOOKUP_NANOS;
      finishBuild(candidate, costInLookups, filter != null);
    }
  }

  /**
   * Returns null if the column gets no filter or has too many values, or if {@code session} has
   * read another state than {@code version}, as a new connection to a standby does.
   */
  static @Nullable BloomFilter buildFilter(
      Catalog catalog, Session session, Version version, Schema schema, long key, WorkBudget budget)
      throws SQLException {
    PublishedColumn column = findFilteredColumn(schema, key);
    if (column == null) {
      return null;
    }
    BloomFilter.Entries entries = new BloomFilter.Entries();
    PublishedTable table = schema.tables().get((int) (key >>> Integer.SIZE));
    return DistinctValues.visitValues(session, table, (int) key, budget, entries::addValue)
            && catalog.verifySpellings(session, table, index -> index == (int) key)
            && session.validateSnapshot()
            && session.getStateId() == version.stateId()
        ? entries.createFilter()
        : null;
  }

  private synchronized void finishBuild(
      Candidate candidate, long costInLookups, boolean succeeded) {
    candidate.lookupCount = 0;
    candidate.requiredLookupCount =
        (succeeded ? MIN_LOOKUPS_BEFORE_BUILD : candidate.requiredLookupCount) + costInLookups;
    thread = null;
  }

  private static @Nullable PublishedColumn findFilteredColumn(Schema schema, long key) {
    int tableIndex = (int) (key >>> Integer.SIZE);
    PublishedTable table =
        tableIndex < schema.tables().size() ? schema.tables().get(tableIndex) : null;
    return table != null && !table.isVolatile() && (int) key < table.columns().size()
        ? table.columns().get((int) key)
        : null;
  }
}
