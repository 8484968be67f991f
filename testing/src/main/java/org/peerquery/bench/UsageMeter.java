package org.peerquery.bench;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.peerquery.model.PeerQueryException;

/**
 * Accumulates each peer's CPU time and SQL executions across its restarts, start-up cost included.
 * Local CPU time comes from the operating system, since a scrape under load would disturb the
 * peers.
 */
final class UsageMeter {
  private static final int SCRAPE_THREAD_COUNT = 16;
  private static final String CPU_METRIC = "process_cpu_seconds_total";
  private static final String PSS_METRIC = "process_pss_bytes";
  private static final String SQL_METRIC = "peerquery_sql_executions_total";

  private final ClusterUnderTest cluster;
  private final List<PeerCounters> counters;
  private double clientCpuSeconds;

  /**
   * One peer's use of resources.
   *
   * @param cores its mean CPU use during the measurement
   * @param sqlExecutionCount counted over the warm-up too
   */
  record PeerUsage(
      String peer, String role, double cores, double pssMib, double sqlExecutionCount) {}

  /** {@code peers} omits those that could not be read. */
  record Usage(List<PeerUsage> peers, double clientCpuSeconds) {}

  /** Sums the increases of a counter that starts again from zero with each process. */
  private static final class Counter {
    private double lastValue = Double.NaN;
    private double total;

    synchronized void recordValue(double value) {
      if (!Double.isNaN(lastValue)) {
        total += value >= lastValue ? value - lastValue : value;
      }
      lastValue = value;
    }

    synchronized void recordProcessEnd() {
      lastValue = Double.isNaN(lastValue) ? lastValue : 0;
    }

    synchronized double getTotal() {
      return total;
    }
  }

  private static final class PeerCounters {
    final Counter cpuSeconds = new Counter();
    final Counter sqlExecutions = new Counter();
    volatile long cpuStartNanos;
    volatile boolean measuring;
    volatile double pssMib;
  }

  UsageMeter(ClusterUnderTest cluster) {
    this.cluster = cluster;
    counters = Stream.generate(PeerCounters::new).limit(cluster.getPeers().size()).toList();
    forEachPeer(this::scrapeMetrics);
  }

  void startMeasurement() {
    clientCpuSeconds = Processes.readCpuSeconds(ProcessHandle.current());
    forEachPeer(
        peer -> {
          PeerCounters peerCounters = counters.get(peer);
          peerCounters.cpuStartNanos = System.nanoTime();
          peerCounters.measuring = true;
          readCpu(peer);
        });
  }

  /** Reads the counters of {@code peer} for the last time before its process is killed. */
  void finishProcess(int peer) {
    scrapeMetrics(peer);
    readCpu(peer);
    counters.get(peer).cpuSeconds.recordProcessEnd();
    counters.get(peer).sqlExecutions.recordProcessEnd();
  }

  /** Reads the CPU times. Call it as soon as the load has ended. */
  void stopMeasurement() {
    clientCpuSeconds = Processes.readCpuSeconds(ProcessHandle.current()) - clientCpuSeconds;
    forEachPeer(
        peer -> {
          readCpu(peer);
          counters.get(peer).measuring = false;
          if (cluster.isLocal()) {
            cluster
                .findProcess(peer)
                .ifPresent(process -> counters.get(peer).pssMib = Processes.readPssMib(process));
          }
        });
  }

  /** Call it once all peers are up again. The load ended at {@code endNanos}. */
  Usage collectUsage(long endNanos) {
    forEachPeer(this::scrapeMetrics);
    List<PeerUsage> peers = new ArrayList<>();
    for (int peer = 0; peer < counters.size(); peer++) {
      PeerCounters peerCounters = counters.get(peer);
      if (peerCounters.pssMib > 0 || peerCounters.cpuSeconds.getTotal() > 0) {
        peers.add(
            new PeerUsage(
                cluster.getPeers().get(peer).name(),
                cluster.getRole(peer),
                peerCounters.cpuSeconds.getTotal()
                    * 1e9
                    / Math.max(1, endNanos - peerCounters.cpuStartNanos),
                peerCounters.pssMib,
                peerCounters.sqlExecutions.getTotal()));
      }
    }
    return new Usage(peers, clientCpuSeconds);
  }

  private void readCpu(int peer) {
    PeerCounters peerCounters = counters.get(peer);
    if (!cluster.isLocal()) {
      scrapeMetrics(peer);
    } else if (peerCounters.measuring) {
      peerCounters.cpuSeconds.recordValue(
          cluster.findProcess(peer).map(Processes::readCpuSeconds).orElse(0.0));
    }
  }

  private void scrapeMetrics(int peer) {
    PeerCounters peerCounters = counters.get(peer);
    String text;
    try {
      text = cluster.getAdminClient(peer).requestText("GET", "/metrics", "");
    } catch (IOException | PeerQueryException _) {
      // The report states how many peers were measured.
      return;
    }
    peerCounters.sqlExecutions.recordValue(parseMetric(text, SQL_METRIC));
    if (!cluster.isLocal() && peerCounters.measuring) {
      peerCounters.cpuSeconds.recordValue(parseMetric(text, CPU_METRIC));
      peerCounters.pssMib = parseMetric(text, PSS_METRIC) / (1 << 20);
    }
  }

  private static double parseMetric(String text, String name) {
    return text.lines()
        .filter(line -> line.startsWith(name + " "))
        .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
        .sum();
  }

  private void forEachPeer(IntConsumer action) {
    try (ExecutorService executor =
        Executors.newFixedThreadPool(cluster.isLocal() ? 2 : SCRAPE_THREAD_COUNT)) {
      IntStream.range(0, counters.size())
          .mapToObj(peer -> CompletableFuture.runAsync(() -> action.accept(peer), executor))
          .toList()
          .forEach(CompletableFuture::join);
    }
  }
}
