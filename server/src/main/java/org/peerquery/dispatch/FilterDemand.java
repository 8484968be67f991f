package org.peerquery.dispatch;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.peerquery.record.FilterDefinition;

/**
 * Counts the requests to one snapshot that a missing filter might have avoided. A filter is
 * requested once they have cost a part of what it would. That is repeated at growing intervals, in
 * case the replica has failed. Thread-safe.
 */
final class FilterDemand {
  private static final int MIN_REQUEST_COUNT = 3;
  private static final int MIN_BACKOFF = 64;
  private static final int BACKOFF_FACTOR = 4;
  private static final int MAX_TRACKED_COUNT = 2 * FilterDefinition.MAX_COUNT;

  /** Both fields are numbers of requests. */
  private static final class Countdown {
    long remainingCount;
    long backoff = MIN_BACKOFF;

    Countdown(long filterCost) {
      remainingCount = MIN_REQUEST_COUNT + filterCost;
    }
  }

  private final Map<FilterDefinition, Countdown> countdowns = new HashMap<>(0);
  private final Set<FilterDefinition> dueFilters = new LinkedHashSet<>(0);

  /**
   * Returns whether the filter of {@code definition} has now become due.
   *
   * @param filterCost the requests that justify it
   */
  synchronized boolean recordRequest(FilterDefinition definition, long filterCost) {
    if (definition.encoding().size() >= FilterDefinition.MAX_ENCODING_BYTES) {
      return false;
    }
    if (countdowns.size() > MAX_TRACKED_COUNT) {
      resetCounts();
    }
    Countdown countdown = countdowns.computeIfAbsent(definition, _ -> new Countdown(filterCost));
    if (--countdown.remainingCount > 0) {
      return false;
    }
    countdown.remainingCount = countdown.backoff;
    countdown.backoff *= BACKOFF_FACTOR;
    return dueFilters.add(definition);
  }

  /** Returns whether a request has lacked the filter since {@link #resetCounts}. */
  synchronized boolean hasRequests(FilterDefinition definition) {
    return countdowns.containsKey(definition);
  }

  synchronized boolean hasDueFilters() {
    return !dueFilters.isEmpty();
  }

  synchronized List<FilterDefinition> drainDueFilters() {
    List<FilterDefinition> drained = List.copyOf(dueFilters);
    dueFilters.clear();
    return drained;
  }

  synchronized void resetCounts() {
    countdowns.clear();
  }
}
