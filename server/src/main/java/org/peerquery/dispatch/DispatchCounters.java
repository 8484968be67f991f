package org.peerquery.dispatch;

import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;

/** The totals of one coordinator's dispatches since the process started. Thread-safe. */
final class DispatchCounters {
  /** The subqueries of all rounds, whether or not they were sent. */
  final LongAdder planned = new LongAdder();

  /** Those that a summary did not exclude, and those that were sent again. */
  final LongAdder sent = new LongAdder();

  final LongAdder cached = new LongAdder();
  final LongAdder hedged = new LongAdder();
  final LongAdder summaryBytes = new LongAdder();

  Map<String, Long> getTotals() {
    return new TreeMap<>(
        Map.of(
            "dispatch_planned_subqueries", planned.sum(),
            "dispatch_sent_subqueries", sent.sum(),
            "dispatch_cached_results", cached.sum(),
            "dispatch_hedged_subqueries", hedged.sum(),
            "dispatch_summary_bytes", summaryBytes.sum()));
  }
}
