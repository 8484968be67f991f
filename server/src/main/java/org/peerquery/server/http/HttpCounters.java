package org.peerquery.server.http;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.snapshots.Unit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** The state that the connections of one server share, for its limits and metrics. Thread-safe. */
public final class HttpCounters {
  public final AtomicInteger activeRequests = new AtomicInteger();
  final AtomicLong bufferedBodyBytes = new AtomicLong();
  final AtomicLong anonymousResponseBytes = new AtomicLong();
  final Counter responses =
      Counter.builder()
          .name(Metrics.PREFIX + "http_responses")
          .labelNames("status")
          .withoutExemplars()
          .build();
  final Histogram latency =
      Histogram.builder()
          .name(Metrics.PREFIX + "http_request_duration_seconds")
          .classicOnly()
          .classicUpperBounds(0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 5)
          .withoutExemplars()
          .build();

  void recordResponse(int status, long latencyNanos) {
    responses.labelValues(Integer.toString(status)).inc();
    latency.observe(Unit.nanosToSeconds(latencyNanos));
  }
}
