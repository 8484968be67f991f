package org.peerquery.coordinate;

import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;

/** The totals of the query path since the process started. Thread-safe. */
final class QueryCounters {
  enum Counter {
    /** Requests that arrived at this peer's HTTP API. */
    QUERIES_ASKED,
    QUERIES_REFUSED,
    QUERIES_FAILED,
    /** Attempts after the first, because a coordinator was busy, starting or down. */
    QUERIES_REROUTED,
    /** Executions on this peer as coordinator. */
    ANSWERS_COMPLETE,
    ANSWERS_PARTIAL,
    /** The answers for which at least one member was sent an assembled subquery. */
    ANSWERS_WITH_SUBQUERIES,
    ANSWER_ROWS,
    /** Queries that ran again because the confirmed version was newer than the local graph. */
    VERSION_RETRIES,
    PLANNING_MICROSECONDS,
    EXECUTION_MICROSECONDS,
    SERIALIZATION_MICROSECONDS
  }

  private final AtomicLongArray totals = new AtomicLongArray(Counter.values().length);

  @SuppressWarnings("EnumOrdinal") // The index never leaves this object.
  void addCount(Counter counter, long count) {
    totals.addAndGet(counter.ordinal(), count);
  }

  /** Adds the microseconds since {@code startNanos}, and returns the current time. */
  long addElapsed(Counter counter, long startNanos) {
    long nowNanos = System.nanoTime();
    addCount(counter, TimeUnit.NANOSECONDS.toMicros(nowNanos - startNanos));
    return nowNanos;
  }

  Map<String, Long> getTotals() {
    Map<String, Long> byName = new LinkedHashMap<>();
    for (Counter counter : Counter.values()) {
      byName.put(counter.name().toLowerCase(Locale.ROOT), totals.get(byName.size()));
    }
    return byName;
  }
}
