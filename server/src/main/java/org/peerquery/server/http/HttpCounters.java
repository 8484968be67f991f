package org.peerquery.server.http;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.snapshots.Unit;
import java.util.concurrent.atomic.AtomicInteger;
import org.peerquery.coordinate.admission.ClientQuota;
import org.peerquery.model.MemoryBudget;

/** The state that the connections of one server share, for its limits and metrics. Thread-safe. */
public final class HttpCounters {
  private static final int MAX_CONNECTIONS = 8192;
  private static final int MAX_SMALL_BYTES = 64 << 10;

  public final AtomicInteger activeRequests = new AtomicInteger();
  final ConnectionTable connections;
  final ClientQuota bodyBytes;
  private final ClientQuota smallResponseBytes;
  private final ClientQuota largeResponseBytes;
  private final ClientQuota largeAnonymousResponseBytes;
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

  public HttpCounters() {
    this(MAX_CONNECTIONS, MemoryBudget.HEAP_BYTES);
  }

  HttpCounters(int maxConnections, long heapBytes) {
    connections = new ConnectionTable(maxConnections);
    long maxClientBytes =
        Math.max(
            MemoryBudget.HTTP_CLIENT.computeBytes(heapBytes),
            AuthorizedRequest.MAX_BODY_BYTES + (1 << 20));
    long capacityBytes = maxClientBytes * 4 / 3;
    bodyBytes = new ClientQuota(capacityBytes, MAX_SMALL_BYTES);
    smallResponseBytes = new ClientQuota(capacityBytes, MAX_SMALL_BYTES);
    largeAnonymousResponseBytes = new ClientQuota(capacityBytes, 0);
    largeResponseBytes =
        new ClientQuota(MemoryBudget.LARGE_HTTP_RESPONSES.computeBytes(heapBytes), 0);
  }

  /**
   * Returns the quota for an unsent response of {@code byteCount}. Large responses take nothing
   * from small ones, nor the public's large ones from those of token holders.
   */
  ClientQuota getResponseQuota(Client client, int byteCount) {
    if (byteCount <= MAX_SMALL_BYTES) {
      return smallResponseBytes;
    }
    return client.access() == Access.PUBLIC ? largeAnonymousResponseBytes : largeResponseBytes;
  }

  void recordResponse(int status, long latencyNanos) {
    responses.labelValues(Integer.toString(status)).inc();
    latency.observe(Unit.nanosToSeconds(latencyNanos));
  }
}
