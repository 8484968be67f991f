package org.peerquery.storage.scheduler;

import java.util.concurrent.atomic.AtomicLongArray;

/** Totals since the evaluator was created. Thread-safe. */
@SuppressWarnings("EnumOrdinal") // The array is private, and lives as long as the process.
public final class EvaluatorCounters {
  /** The counted events. */
  public enum Counter {
    SUBQUERIES,
    SNAPSHOTS,
    SQL_EXECUTIONS,
    COMPILATIONS,
    /** Subqueries that a value filter answered without SQL. */
    CACHED_SUBQUERIES,
    FILTER_BUILDS,
    /** Scans of the database for the rows that a commit has changed. */
    CHANGE_SCANS,
    /** Moves of a task that used up its time slice, or overlapped a write, to a lower queue. */
    DEMOTIONS,
    REFUSALS,
    DATABASE_ERRORS
  }

  private final AtomicLongArray totals = new AtomicLongArray(Counter.values().length);

  private final StallLog stalls = new StallLog();

  public EvaluatorCounters() {}

  public StallLog getStalls() {
    return stalls;
  }

  public long getTotal(Counter counter) {
    return totals.get(counter.ordinal());
  }

  public void addCount(Counter counter, long count) {
    totals.addAndGet(counter.ordinal(), count);
  }
}
