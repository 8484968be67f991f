package org.peerquery.dispatch;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.peerquery.storage.summary.SemiJoin;

/**
 * Counts the empty results of one snapshot that a missing filter of a semi-join might have avoided.
 * A filter is requested once they have cost as much as it would. The first request only starts its
 * build, so it is repeated, at intervals that grow in case the replica never builds it. Confined to
 * the event loop.
 */
final class SemiJoinDemand {
  private static final int MIN_RESULT_COUNT = 4;
  private static final int BACKOFF_FACTOR = 4;
  private static final int MAX_TRACKED_COUNT = 2 * SemiJoin.MAX_COUNT;

  /** Both fields are numbers of empty results. */
  private static final class Countdown {
    long remainingCount;
    long backoff = MIN_RESULT_COUNT;

    Countdown(int filterCost) {
      remainingCount = MIN_RESULT_COUNT + (long) filterCost;
    }
  }

  private final Map<SemiJoin, Countdown> countdowns = new HashMap<>(0);
  private final List<SemiJoin> requests = new ArrayList<>(0);

  /**
   * Returns whether a request for {@code semiJoin} is now due.
   *
   * @param filterCost the cost of the filter, in subqueries
   */
  boolean recordEmptyResult(SemiJoin semiJoin, int filterCost) {
    if (countdowns.size() > MAX_TRACKED_COUNT) {
      resetCounts();
    }
    Countdown countdown = countdowns.computeIfAbsent(semiJoin, _ -> new Countdown(filterCost));
    if (--countdown.remainingCount > 0) {
      return false;
    }
    countdown.remainingCount = countdown.backoff;
    countdown.backoff *= BACKOFF_FACTOR;
    requests.add(semiJoin);
    return true;
  }

  List<SemiJoin> drainRequests() {
    List<SemiJoin> drained = List.copyOf(requests);
    requests.clear();
    return drained;
  }

  void resetCounts() {
    countdowns.clear();
  }
}
