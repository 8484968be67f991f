package org.peerquery.server;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;

/** The state that the connections of one server share, for its limits and metrics. Thread-safe. */
final class HttpCounters {
  /** The upper bounds of the latency histogram. A last bucket takes the rest. */
  static final List<Long> LATENCY_BOUNDS_MILLIS =
      List.of(5L, 10L, 25L, 50L, 100L, 250L, 500L, 1000L, 5000L);

  final AtomicInteger activeRequests = new AtomicInteger();
  final AtomicLong bufferedBodyBytes = new AtomicLong();
  final Map<Integer, AtomicLong> responsesByStatus = new ConcurrentHashMap<>();
  final AtomicLongArray latencyBuckets = new AtomicLongArray(LATENCY_BOUNDS_MILLIS.size() + 1);
  final AtomicLong latencySumNanos = new AtomicLong();

  void recordResponse(int status, long latencyNanos) {
    responsesByStatus.computeIfAbsent(status, _ -> new AtomicLong()).incrementAndGet();
    int bucket = 0;
    while (bucket < LATENCY_BOUNDS_MILLIS.size()
        && latencyNanos > TimeUnit.MILLISECONDS.toNanos(LATENCY_BOUNDS_MILLIS.get(bucket))) {
      bucket++;
    }
    latencyBuckets.incrementAndGet(bucket);
    latencySumNanos.addAndGet(latencyNanos);
  }
}
