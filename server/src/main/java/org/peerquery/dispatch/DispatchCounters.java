package org.peerquery.dispatch;

import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;

/** The totals of one coordinator's dispatches since the process started. Thread-safe. */
final class DispatchCounters {
  /** The subqueries of all rounds, whether or not they were sent. */
  final LongAdder planned = new LongAdder();

  /** Those that no summary excluded. */
  final LongAdder candidates = new LongAdder();

  /** The candidates that were answered from cached records alone. */
  final LongAdder cached = new LongAdder();

  /** The subqueries that members had to evaluate themselves. */
  final LongAdder assembled = new LongAdder();

  final LongAdder fetches = new LongAdder();

  /** The fetches that waited for another query's instead. */
  final LongAdder sharedFetches = new LongAdder();

  /** The subqueries and fetches, once for each replica that was asked. */
  final LongAdder sent = new LongAdder();

  final LongAdder hedged = new LongAdder();
  final LongAdder summaryBytes = new LongAdder();

  Map<String, Long> getTotals() {
    return new TreeMap<>(
        Map.of(
            "dispatch_planned_subqueries",
            planned.sum(),
            "dispatch_candidate_subqueries",
            candidates.sum(),
            "dispatch_assembled_subqueries",
            assembled.sum(),
            "dispatch_record_fetches",
            fetches.sum(),
            "dispatch_shared_fetches",
            sharedFetches.sum(),
            "dispatch_sent_subqueries",
            sent.sum(),
            "dispatch_cached_results",
            cached.sum(),
            "dispatch_hedged_subqueries",
            hedged.sum(),
            "dispatch_summary_bytes",
            summaryBytes.sum()));
  }
}
