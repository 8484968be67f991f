package org.peerquery.server;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Writes samples in the Prometheus text format. */
final class Metrics {
  static final String CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";
  private static final String PREFIX = "peerquery_";
  private static final Path MEMORY_FILE = Path.of("/proc/self/smaps_rollup");

  private final StringBuilder text = new StringBuilder();

  void addGauge(String name, long value) {
    addSample(PREFIX + name, "gauge", value);
  }

  void addCounter(String name, long value) {
    addSample(PREFIX + name + "_total", "counter", value);
  }

  void addCounters(Map<String, Long> counters) {
    new TreeMap<>(counters).forEach(this::addCounter);
  }

  void addProcessMetrics() {
    ProcessHandle.current()
        .info()
        .totalCpuDuration()
        .ifPresent(cpu -> addSample("process_cpu_seconds_total", "counter", cpu.toMillis() / 1e3));
    Runtime runtime = Runtime.getRuntime();
    addSample("jvm_heap_used_bytes", "gauge", runtime.totalMemory() - runtime.freeMemory());
    addSample("jvm_heap_max_bytes", "gauge", runtime.maxMemory());
    if (Files.isReadable(MEMORY_FILE)) {
      try (Stream<String> lines = Files.lines(MEMORY_FILE)) {
        lines
            .filter(line -> line.startsWith("Pss:"))
            .forEach(
                line ->
                    addSample(
                        "process_pss_bytes",
                        "gauge",
                        1024 * Long.parseLong(line.replaceAll("[^0-9]", ""))));
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    }
  }

  void addHttpMetrics(HttpCounters counters) {
    addGauge("http_active_requests", counters.activeRequests.get());
    String responses = PREFIX + "http_responses_total";
    declareMetric(responses, "counter");
    new TreeMap<>(counters.responsesByStatus)
        .forEach((status, count) -> appendLine(responses + "{status=\"" + status + "\"}", count));
    String latency = PREFIX + "http_request_duration_seconds";
    declareMetric(latency, "histogram");
    List<Long> bounds = HttpCounters.LATENCY_BOUNDS_MILLIS;
    long count = 0;
    for (int bucket = 0; bucket <= bounds.size(); bucket++) {
      count += counters.latencyBuckets.get(bucket);
      appendLine(
          latency
              + "_bucket{le=\""
              + (bucket < bounds.size() ? String.valueOf(bounds.get(bucket) / 1e3) : "+Inf")
              + "\"}",
          count);
    }
    appendLine(latency + "_sum", counters.latencySumNanos.get() / 1e9);
    appendLine(latency + "_count", count);
  }

  ApiResponse toResponse() {
    return new ApiResponse(
        200, CONTENT_TYPE, text.toString().getBytes(StandardCharsets.UTF_8), Map.of());
  }

  private void addSample(String name, String type, Number value) {
    declareMetric(name, type);
    appendLine(name, value);
  }

  private void declareMetric(String name, String type) {
    text.append("# TYPE ").append(name).append(' ').append(type).append('\n');
  }

  private void appendLine(String series, Number value) {
    text.append(series).append(' ').append(value).append('\n');
  }
}
