package org.peerquery.bench;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Commits to the databases of random local peers at Poisson arrival times. */
final class WriteLoad {
  /** Native calls would pin the carriers of virtual threads, which the query client needs. */
  private static final int THREAD_COUNT = 16;

  private final ClusterUnderTest cluster;
  private final Traffic traffic;
  private final double commitsPerSecond;
  private final Random random;

  WriteLoad(ClusterUnderTest cluster, Traffic traffic, double commitsPerSecond, long seed) {
    this.cluster = cluster;
    this.traffic = traffic;
    this.commitsPerSecond = commitsPerSecond;
    this.random = new Random(seed);
  }

  /** Writes until {@code loop} ends, and returns the latency of the commits after its warm-up. */
  LatencySummary runWrites(OpenLoop loop) {
    List<CompletableFuture<Long>> latencies = new ArrayList<>();
    int warmUpCount = 0;
    try (ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT)) {
      long nextNanos = System.nanoTime();
      while (commitsPerSecond > 0 && nextNanos - loop.getEndNanos() < 0) {
        long scheduledNanos = nextNanos;
        int peer = random.nextInt(cluster.getPeers().size());
        int revision = latencies.size();
        OpenLoop.waitUntil(scheduledNanos);
        latencies.add(
            CompletableFuture.supplyAsync(
                () -> {
                  cluster.commitStatements(peer, traffic.formatWrite(peer, revision));
                  return System.nanoTime() - scheduledNanos;
                },
                executor));
        warmUpCount += scheduledNanos < loop.getMeasurementStartNanos() ? 1 : 0;
        nextNanos += (long) (random.nextExponential() * 1e9 / commitsPerSecond);
      }
    }
    long[] nanos = latencies.stream().mapToLong(CompletableFuture::join).toArray();
    return LatencySummary.summarizeNanos(Arrays.copyOfRange(nanos, warmUpCount, nanos.length));
  }
}
