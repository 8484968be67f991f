package org.peerquery.registry.node;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.LongSupplier;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.NetworkView;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Versions;
import org.peerquery.registry.protocol.Tasks;

/**
 * Supplies a requested version of the graph by a deadline. The first request makes this process
 * follow the graph. Thread-safe.
 */
final class GraphLoader {
  private static final long POLL_INTERVAL_MILLIS = 200;

  private final GraphFollower follower;
  private final Watcher watcher;
  private final VersionConfirmer confirmer;
  private final ScheduledExecutorService timer;
  private final LongSupplier highestVersion;

  GraphLoader(
      GraphFollower follower,
      Watcher watcher,
      VersionConfirmer confirmer,
      ScheduledExecutorService timer,
      LongSupplier highestVersion) {
    this.follower = follower;
    this.watcher = watcher;
    this.confirmer = confirmer;
    this.timer = timer;
    this.highestVersion = highestVersion;
  }

  CompletableFuture<MappingGraph> loadGraph(long version, Deadline deadline) {
    MappingGraph compiled = follower.findCompiledGraph(version);
    if (compiled != null) {
      return CompletableFuture.completedFuture(compiled);
    }
    return awaitRequest(follower.requestGraph(version), version, deadline);
  }

  CompletableFuture<NetworkView> loadView(Versions minVersions, Deadline deadline) {
    NetworkView latest = follower.getLatestView();
    return latest != null && !minVersions.isNewerThan(latest.getVersions())
        ? CompletableFuture.completedFuture(latest)
        : awaitRequest(follower.requestView(minVersions), minVersions.version(), deadline);
  }

  private <T> CompletableFuture<T> awaitRequest(
      CompletableFuture<T> request, long version, Deadline deadline) {
    boolean isFetchRunning = !startFollowing() && version <= highestVersion.getAsLong();
    Tasks.failAtDeadline(
        request,
        deadline,
        timer,
        () ->
            new PeerQueryException(
                ErrorCode.VERSION_UNCONFIRMED,
                "version "
                    + version
                    + " of the mapping graph did not load in time; retry the request"));
    Tasks.scheduleUnlessDone(
        request,
        timer,
        isFetchRunning ? POLL_INTERVAL_MILLIS : 0,
        () -> pollVersion(request, version, deadline));
    return request;
  }

  /** Returns whether this call started the following. */
  boolean startFollowing() {
    boolean started = follower.startFollowing();
    if (started) {
      watcher.restartPoll();
    }
    return started;
  }

  /** Asks the voters until one can supply {@code version}, or a majority shows that none can. */
  private void pollVersion(CompletableFuture<?> request, long version, Deadline deadline) {
    var _ =
        confirmer
            .confirmStatus(deadline)
            .thenRun(
                () -> {
                  if (version > highestVersion.getAsLong()) {
                    request.completeExceptionally(
                        RemoteReads.createUnknownVersionError(version, highestVersion.getAsLong()));
                  } else {
                    Tasks.scheduleUnlessDone(
                        request,
                        timer,
                        POLL_INTERVAL_MILLIS,
                        () -> pollVersion(request, version, deadline));
                  }
                });
  }
}
