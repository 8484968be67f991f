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

  /** The candidates of a first page that were not read, since their rows probably follow it. */
  final LongAdder deferred = new LongAdder();

  /** The subqueries that members had to evaluate themselves. */
  final LongAdder assembled = new LongAdder();

  final LongAdder fetches = new LongAdder();

  /** The fetches that waited for another query's instead. */
  final LongAdder sharedFetches = new LongAdder();

  /** The fetches whose records another coordinator has supplied. */
  final LongAdder receivedFetches = new LongAdder();

  /** The subqueries and fetches, once for each replica that was asked. */
  final LongAdder sent = new LongAdder();

  /** The cached fetches that a live member's commit has left valid, and the others. */
  final LongAdder keptFetches = new LongAdder();

  final LongAdder outdatedFetches = new LongAdder();

  /** The fetches that copied tables have answered. */
  final LongAdder copyLookups = new LongAdder();

  /** The rows that scans for copies have read, those of failed ones at their limit. */
  final LongAdder scannedRows = new LongAdder();

  final LongAdder hedged = new LongAdder();
  final LongAdder summaryBytes = new LongAdder();

  Map<String, Long> getTotals() {
    Map<String, Long> totals = new TreeMap<>();
    totals.put("dispatch_planned_subqueries", planned.sum());
    totals.put("dispatch_candidate_subqueries", candidates.sum());
    totals.put("dispatch_deferred_subqueries", deferred.sum());
    totals.put("dispatch_assembled_subqueries", assembled.sum());
    totals.put("dispatch_record_fetches", fetches.sum());
    totals.put("dispatch_shared_fetches", sharedFetches.sum());
    totals.put("dispatch_sent_subqueries", sent.sum());
    totals.put("dispatch_cached_results", cached.sum());
    totals.put("dispatch_hedged_subqueries", hedged.sum());
    totals.put("dispatch_summary_bytes", summaryBytes.sum());
    totals.put("dispatch_kept_fetches", keptFetches.sum());
    totals.put("dispatch_outdated_fetches", outdatedFetches.sum());
    totals.put("dispatch_received_fetches", receivedFetches.sum());
    totals.put("dispatch_copy_lookups", copyLookups.sum());
    totals.put("dispatch_scanned_rows", scannedRows.sum());
    return totals;
  }
}
