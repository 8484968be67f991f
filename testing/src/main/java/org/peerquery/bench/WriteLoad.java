package org.peerquery.bench;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;

/**
 * Commits to the databases of random local peers at Poisson arrival times, as the members' own
 * applications would: from another process, with a new connection, and synchronously to the disk.
 */
final class WriteLoad {
  /** Native calls would pin the carriers of virtual threads, which the query client needs. */
  private static final int THREAD_COUNT = 16;

  private static final int LOCK_TIMEOUT_MILLIS = 30_000;

  private final ClusterUnderTest cluster;
  private final double commitsPerSecond;
  private final Random random;

  WriteLoad(ClusterUnderTest cluster, double commitsPerSecond, long seed) {
    this.cluster = cluster;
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
                  commitWrite(peer, revision);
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

  private void commitWrite(int peer, int revision) {
    Path file = cluster.getDatabaseFile(peer);
    try (Connection connection =
            DriverManager.getConnection(
                "jdbc:sqlite:" + file.toUri() + "?mode=rw&busy_timeout=" + LOCK_TIMEOUT_MILLIS);
        Statement statement = connection.createStatement()) {
      statement.executeUpdate(
          "BEGIN IMMEDIATE; " + cluster.getNetwork().formatWrite(peer, revision) + "; COMMIT");
    } catch (SQLException e) {
      throw new PeerQueryException(
          ErrorCode.DATABASE_ERROR, "--writes cannot commit to " + file + ": " + e.getMessage(), e);
    }
  }
}
