package org.peerquery.storage.operator;

import java.io.IOException;
import java.sql.SQLException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Term;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.MemoryBudget;
import org.peerquery.model.PeerQueryException;
import org.peerquery.storage.catalog.PublishedColumn;
import org.peerquery.storage.catalog.PublishedTable;
import org.peerquery.storage.connector.Session;
import org.peerquery.storage.scheduler.WorkBudget;
import org.slf4j.LoggerFactory;

/**
 * Finds the rows of an SQLite file by the value of any function of their cells. The first search of
 * a state builds the indexes, in place of the scan that it would need; see
 * journal/value-indexes.md. Thread-safe.
 */
public final class ValueIndexes {
  private static final long MAX_TOTAL_BYTES = MemoryBudget.VALUE_INDEXES.getBytes();
  private static final long MAX_INDEX_BYTES = MAX_TOTAL_BYTES / 3;

  /** Each entry counts as at least this, which bounds their number and their temporary files. */
  private static final long MIN_ENTRY_BYTES = MAX_TOTAL_BYTES / 256;

  /** Reaches the time slice of quick subqueries, so that they do not wait for a build. */
  private static final long MIN_BUILD_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** A build that each search's deadline cuts short would be repeated without end. */
  private static final long BUILD_TIMEOUT_MILLIS = TimeUnit.MINUTES.toMillis(5);

  /** Rebuilds after commits take at most this part of the time, unless each is short. */
  private static final int REBUILD_TIME_DIVISOR = 5;

  private static final long SHORT_BUILD_MILLIS = 500;

  private record Key(
      ValueIndexes owner,
      String tableSql,
      List<PublishedColumn> tableColumns,
      ValueSearch.Source source) {

    /** Omits the columns, which are many and seldom differ. */
    @Override
    public int hashCode() {
      return 31 * (owner.hashCode() + tableSql.hashCode()) + source.hashCode();
    }
  }

  /** The indexes of one state. A null one has exceeded a limit. {@link #ENTRIES} guards it. */
  private static final class Entry {
    final long stateId;
    final @Nullable TupleIndex tuples;
    final Map<Term, @Nullable TermIndex> indexesByTerm = new HashMap<>();
    final Deadline rebuildBackoff;
    long byteCount;

    Entry(long stateId, @Nullable TupleIndex tuples, long buildMillis) {
      rebuildBackoff =
          Deadline.afterMillis(
              buildMillis < SHORT_BUILD_MILLIS ? 0 : REBUILD_TIME_DIVISOR * buildMillis);
      this.stateId = stateId;
      this.tuples = tuples;
      byteCount = Math.max(MIN_ENTRY_BYTES, tuples == null ? 0 : tuples.byteCount());
    }
  }

  private interface Build<T> {
    @Nullable T buildIndex() throws SQLException, IOException;
  }

  /** Those of all databases and snapshots of the process, the least recently used first. */
  private static final LinkedHashMap<Key, Entry> ENTRIES = new LinkedHashMap<>(16, 0.75f, true);

  /** Returns the probes for the rows that pass {@code search}, or null if it has no index. */
  @Nullable RowIdProbes findRows(
      Session session, PublishedTable table, ValueSearch search, WorkBudget budget)
      throws SQLException {
    Entry entry = findEntry(session, table, search.source(), budget);
    if (entry == null || entry.tuples == null) {
      return null;
    }
    BitSet tuples = new BitSet();
    tuples.set(0, entry.tuples.tuples().size());
    for (Constraint.Member condition : search.conditions()) {
      TermIndex index = findTermIndex(entry, entry.tuples, condition.term(), budget);
      if (index == null) {
        return null;
      }
      tuples = index.findTuples(condition.domain(), tuples, budget);
    }
    ValueSearch.Order order = search.order();
    if (order == null) {
      return new RowIdProbes(entry.tuples, tuples.stream().toArray());
    }
    TermIndex index = findTermIndex(entry, entry.tuples, order.term(), budget);
    return index == null
        ? null
        : new RowIdProbes(entry.tuples, index.sortTuples(tuples, order.isDescending()));
  }

  /** Builds the indexes that {@code previous} has of the equal ones among {@code tables}. */
  public void rebuildIndexes(
      ValueIndexes previous, Session session, List<PublishedTable> tables, WorkBudget budget)
      throws SQLException {
    Map<Key, List<Term>> termsByKey = new HashMap<>();
    synchronized (ENTRIES) {
      ENTRIES.forEach(
          (key, entry) -> {
            if (key.owner.equals(previous) && entry.tuples != null) {
              termsByKey.put(key, List.copyOf(entry.indexesByTerm.keySet()));
            }
          });
    }
    for (Map.Entry<Key, List<Term>> terms : termsByKey.entrySet()) {
      Key key = terms.getKey();
      for (PublishedTable table : tables) {
        Entry entry =
            table.fromSql().equals(key.tableSql) && table.columns().equals(key.tableColumns)
                ? findEntry(session, table, key.source, budget)
                : null;
        for (Term term : terms.getValue()) {
          if (entry != null && entry.tuples != null) {
            var _ = findTermIndex(entry, entry.tuples, term, budget);
          }
        }
      }
    }
  }

  /** Frees this instance's indexes, and with them their copies of cells. */
  public void dropIndexes() {
    synchronized (ENTRIES) {
      ENTRIES.keySet().removeIf(key -> key.owner.equals(this));
    }
  }

  private @Nullable Entry findEntry(
      Session session, PublishedTable table, ValueSearch.Source source, WorkBudget budget)
      throws SQLException {
    long stateId = session.isEmbedded() ? session.findStableStateId(table) : 0;
    if (stateId == 0) {
      return null;
    }
    Key key = new Key(this, table.fromSql(), table.columns(), source);
    Entry previous;
    synchronized (ENTRIES) {
      previous = ENTRIES.get(key);
      if (previous != null && previous.tuples != null && previous.tuples.postings().isDamaged()) {
        ENTRIES.remove(key);
        previous = null;
      }
    }
    // A commit hardly brings a table below a limit.
    if (previous != null && (previous.stateId == stateId || previous.tuples == null)) {
      return previous;
    }
    if (previous != null && !previous.rebuildBackoff.isExpired()) {
      return null;
    }
    long startNanos = System.nanoTime();
    TupleIndex tuples =
        session.hasRowIds(table)
            ? runBuild(
                () -> TupleIndex.buildIndex(session, table, source, MAX_INDEX_BYTES, budget),
                budget)
            : null;
    session.checkSnapshot();
    Entry entry =
        new Entry(stateId, tuples, TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
    boolean hasSameTuples =
        previous != null
            && previous.tuples != null
            && tuples != null
            && tuples.tuples().equals(previous.tuples.tuples());
    synchronized (ENTRIES) {
      if (previous != null && hasSameTuples) {
        entry.indexesByTerm.putAll(previous.indexesByTerm);
        entry.byteCount = Math.max(entry.byteCount, previous.byteCount);
      }
      ENTRIES.put(key, entry);
      evictEntries();
    }
    return entry;
  }

  private static @Nullable TermIndex findTermIndex(
      Entry entry, TupleIndex tuples, Term term, WorkBudget budget) throws SQLException {
    synchronized (ENTRIES) {
      TermIndex known = entry.indexesByTerm.get(term);
      if (known != null || entry.indexesByTerm.containsKey(term)) {
        return known;
      }
    }
    TermIndex index =
        runBuild(
            () -> TermIndex.buildIndex(tuples.tuples(), term, MAX_INDEX_BYTES, budget), budget);
    long byteCount = Math.max(MIN_ENTRY_BYTES / 4, index == null ? 0 : index.getByteCount());
    synchronized (ENTRIES) {
      if (entry.byteCount + byteCount > MAX_TOTAL_BYTES) {
        entry.indexesByTerm.clear();
        entry.byteCount = Math.max(MIN_ENTRY_BYTES, tuples.byteCount());
      }
      entry.indexesByTerm.put(term, index);
      entry.byteCount += byteCount;
      evictEntries();
    }
    return index;
  }

  /** Returns null if a computed text is too large, or a temporary file cannot be written. */
  private static <T> @Nullable T runBuild(Build<T> build, WorkBudget budget) throws SQLException {
    budget.requireSlice(MIN_BUILD_NANOS);
    budget.setSharedWorkDeadline(Deadline.afterMillis(BUILD_TIMEOUT_MILLIS));
    try {
      return build.buildIndex();
    } catch (IOException e) {
      LoggerFactory.getLogger(ValueIndexes.class)
          .warn("Scanning a table, since java.io.tmpdir takes no index: {}", e.toString());
      return null;
    } catch (PeerQueryException e) {
      if (e.getCode() != ErrorCode.TOO_LARGE) {
        throw e;
      }
      return null;
    } finally {
      budget.setSharedWorkDeadline(null);
    }
  }

  private static void evictEntries() {
    long byteCount = ENTRIES.values().stream().mapToLong(entry -> entry.byteCount).sum();
    while (byteCount > MAX_TOTAL_BYTES) {
      byteCount -= ENTRIES.pollFirstEntry().getValue().byteCount;
    }
  }
}
