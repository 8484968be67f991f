package org.peerquery.server.http;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The samples of one scrape of {@code /metrics}. */
public final class Metrics {
  static final String PREFIX = "peerquery_";

  private static final Path MEMORY_FILE = Path.of("/proc/self/smaps_rollup");

  private final List<MetricSnapshot> snapshots = new ArrayList<>();
  private final Map<String, Map<Labels, Long>> gauges = new HashMap<>();

  public void addGauge(String name, long value) {
    addGaugeSample(PREFIX + name, value);
  }

  public void addGauge(String name, Labels labels, long value) {
    gauges.computeIfAbsent(PREFIX + name, _ -> new HashMap<>()).put(labels, value);
  }

  public void addCounter(String name, long value) {
    addCounterSample(PREFIX + name, value);
  }

  public void addCounters(Map<String, Long> counters) {
    counters.forEach(this::addCounter);
  }

  public void addProcessMetrics() {
    ProcessHandle.current()
        .info()
        .totalCpuDuration()
        .ifPresent(cpu -> addCounterSample("process_cpu_seconds", cpu.toMillis() / 1e3));
    Runtime runtime = Runtime.getRuntime();
    addGaugeSample("jvm_heap_used_bytes", runtime.totalMemory() - runtime.freeMemory());
    addGaugeSample("jvm_heap_max_bytes", runtime.maxMemory());
    if (Files.isReadable(MEMORY_FILE)) {
      try (Stream<String> lines = Files.lines(MEMORY_FILE)) {
        lines
            .filter(line -> line.startsWith("Pss:"))
            .forEach(
                line ->
                    addGaugeSample(
                        "process_pss_bytes", 1024 * Long.parseLong(line.replaceAll("[^0-9]", ""))));
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    }
  }

  public void addHttpMetrics(HttpCounters counters) {
    addGauge("http_active_requests", counters.activeRequests.get());
    snapshots.add(counters.responses.collect());
    snapshots.add(counters.latency.collect());
  }

  public ApiResponse toResponse() {
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(body, collectSnapshots());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return new ApiResponse(
        200, PrometheusTextFormatWriter.CONTENT_TYPE, body.toByteArray(), Map.of());
  }

  private void addGaugeSample(String name, long value) {
    gauges.put(name, Map.of(Labels.EMPTY, value));
  }

  private MetricSnapshots collectSnapshots() {
    List<MetricSnapshot> all = new ArrayList<>(snapshots);
    gauges.forEach(
        (name, values) -> {
          GaugeSnapshot.Builder gauge = GaugeSnapshot.builder().name(name);
          values.forEach(
              (labels, value) ->
                  gauge.dataPoint(
                      GaugeDataPointSnapshot.builder()
                          .labels(labels)
                          .value(value.doubleValue())
                          .build()));
          all.add(gauge.build());
        });
    return new MetricSnapshots(all);
  }

  private void addCounterSample(String name, Number value) {
    snapshots.add(
        CounterSnapshot.builder()
            .name(name)
            .dataPoint(CounterDataPointSnapshot.builder().value(value.doubleValue()).build())
            .build());
  }
}
