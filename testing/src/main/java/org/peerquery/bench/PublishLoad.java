package org.peerquery.bench;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.peerquery.generate.Accession;

/**
 * Lets the snapshot members publish in turn. A local member first commits a {@link
 * Traffic.Publication}.
 */
final class PublishLoad {
  private final ClusterUnderTest cluster;
  private final DataHistory history = new DataHistory();
  private final List<Integer> members;
  private final Traffic traffic;
  private final Set<Integer> busyMembers = ConcurrentHashMap.newKeySet();
  private volatile boolean stopped;

  PublishLoad(ClusterUnderTest cluster, Traffic traffic, long seed) throws IOException {
    this.cluster = cluster;
    this.traffic = traffic;
    members = new ArrayList<>(cluster.listSnapshotMembers());
    Collections.shuffle(members, new Random(seed));
  }

  DataHistory getHistory() {
    return history;
  }

  /**
   * Publishes until {@code loop} ends, and returns the latency of the publishes after its warm-up.
   * A member that is down or still publishing misses its turn.
   *
   * @param interval the time between two publishes of one member, or zero for none
   * @param onPublished gets a query for the sender of each accession, after the acknowledgement
   */
  LatencySummary runPublishes(
      OpenLoop loop, Duration interval, Consumer<Traffic.Request> onPublished) {
    List<CompletableFuture<Long>> latencies = new ArrayList<>();
    int warmUpCount = 0;
    long startNanos = System.nanoTime();
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      for (int turn = 0; !members.isEmpty() && interval.isPositive(); turn++) {
        long scheduledNanos =
            startNanos + (long) ((turn + 0.5) * interval.toNanos() / members.size());
        if (scheduledNanos - loop.getEndNanos() >= 0) {
          break;
        }
        int peer = members.get(turn % members.size());
        Traffic.Publication publication = traffic.drawPublication(peer, turn);
        OpenLoop.waitUntil(scheduledNanos);
        if (!stopped && !cluster.getOutages().isDown(peer) && busyMembers.add(peer)) {
          latencies.add(
              CompletableFuture.supplyAsync(
                  () -> {
                    commitAndPublish(peer, publication);
                    busyMembers.remove(peer);
                    Optional.ofNullable(publication.affectedQuery()).ifPresent(onPublished);
                    return System.nanoTime() - scheduledNanos;
                  },
                  executor));
          warmUpCount += scheduledNanos < loop.getMeasurementStartNanos() ? 1 : 0;
        }
      }
    }
    return LatencySummary.summarizeNanos(
        latencies.stream().mapToLong(CompletableFuture::join).skip(warmUpCount).toArray());
  }

  /** Starts no further publish. */
  void stopPublishes() {
    stopped = true;
  }

  /** Deletes the accessions of this and earlier runs from all databases and snapshots. */
  void removeAccessions() {
    if (cluster.isLocal()) {
      IntStream.range(0, cluster.getPeers().size())
          .parallel()
          .filter(peer -> cluster.commitStatements(peer, traffic.formatRemoval(peer)) > 0)
          .filter(members::contains)
          .forEach(this::publishSnapshot);
    }
  }

  private void commitAndPublish(int peer, Traffic.Publication publication) {
    if (!cluster.isLocal()) {
      publishSnapshot(peer);
      return;
    }
    Accession accession = publication.accession();
    CompletableFuture<Long> publishedVersion =
        accession == null
            ? new CompletableFuture<>()
            : history.beginCommit(peer, accession).publishedVersion();
    try {
      cluster.commitStatements(peer, publication.statements());
      publishedVersion.complete(publishSnapshot(peer));
    } catch (RuntimeException exception) {
      // This fails the run, because answers that could hold the accession cannot be checked.
      publishedVersion.completeExceptionally(exception);
      throw exception;
    }
  }

  private long publishSnapshot(int peer) {
    long dataVersion =
        ClusterUnderTest.retryChange(
            "publish at peer '" + cluster.getPeers().get(peer).name() + "'",
            _ ->
                cluster
                    .getAdminClient(peer)
                    .withTimeout(ClusterUnderTest.CHANGE_TIMEOUT)
                    .postJson("/v1/publish", Map.of())
                    .required("data_version")
                    .asLong());
    history.acknowledgePublish(dataVersion);
    return dataVersion;
  }
}
