package org.peerquery.coordinate;

import com.google.protobuf.ByteString;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.model.NetworkView;
import org.peerquery.model.RetainedNames;
import org.peerquery.model.Versions;
import org.peerquery.model.WithdrawnCodeRows;
import org.peerquery.proto.ServiceProto.QueryReply;
import org.peerquery.registry.GraphSource;
import org.peerquery.registry.PublicationCheck;
import org.peerquery.transport.Transport;

/**
 * Runs the queries that set {@code max_staleness_ms} while no majority of the voters answers.
 * Thread-safe.
 *
 * <p>Such a query uses the last confirmed view. A member may have withdrawn rows since, and its
 * mirrors and the caches may not know that. So each member is first asked whether it still
 * publishes what the view says, and the others lose their rows and code rows. See
 * journal/stale-reads.md.
 */
final class StaleReads {
  /** An idle coordinator must have a recent confirmation when an outage begins. */
  private static final long REFRESH_INTERVAL_MILLIS = 5_000;

  private static final long MAX_CHECK_MILLIS = 2_000;

  /** No change was acknowledged before {@code startNanos} that {@code versions} lack. */
  record Confirmation(Versions versions, long startNanos, Instant startTime) {
    /** The monotonic clock stops while the machine is suspended, and the wall clock can go back. */
    boolean isOlderThan(long millis) {
      return System.nanoTime() - startNanos > TimeUnit.MILLISECONDS.toNanos(millis)
          || startTime.plusMillis(millis).isBefore(Instant.now());
    }
  }

  /** Keeping the graph while the same members are missing keeps its plans cached. */
  private record Restriction(NetworkView original, Set<String> missing, NetworkView restricted) {}

  private final Transport transport;
  private final GraphSource graphs;
  private final AtomicBoolean isRefreshing = new AtomicBoolean();
  private volatile boolean isClosed;
  private volatile @Nullable Confirmation lastConfirmation;
  private volatile @Nullable Restriction lastRestriction;

  StaleReads(Transport transport, GraphSource graphs) {
    this.transport = transport;
    this.graphs = graphs;
  }

  /** Calls {@link GraphSource#confirmVersions}, and records its success. */
  CompletableFuture<Versions> confirmVersions(Deadline deadline) {
    long startNanos = System.nanoTime();
    Instant startTime = Instant.now();
    return graphs
        .confirmVersions(deadline)
        .thenApply(
            versions -> {
              lastConfirmation = new Confirmation(versions, startNanos, startTime);
              return versions;
            });
  }

  void startRefreshes() {
    if (isRefreshing.compareAndSet(false, true)) {
      refreshConfirmation();
    }
  }

  void stopRefreshes() {
    isClosed = true;
  }

  /**
   * Passes a view for {@code body} to {@code runner}, and adds {@code confirmed_at} to its reply.
   * Returns null if no version that {@code body} allows was confirmed recently enough.
   */
  @Nullable CompletableFuture<QueryReply> runQuery(
      QueryBody body,
      Deadline deadline,
      Function<NetworkView, CompletableFuture<QueryReply>> runner) {
    Confirmation confirmation = lastConfirmation;
    NetworkView view = graphs.getLatestView();
    if (confirmation == null
        || view == null
        || confirmation.versions().isNewerThan(view.getVersions())
        || body.version().orElse(view.graph().version()) != view.graph().version()
        || confirmation.isOlderThan(body.maxStalenessMillis())) {
      return null;
    }
    ByteString prefix =
        ByteString.copyFromUtf8(
            "{\"confirmed_at\":\""
                + confirmation.startTime().truncatedTo(ChronoUnit.MILLIS)
                + "\",");
    return findMissingMembers(view, deadline)
        .thenCompose(missing -> runner.apply(restrictView(view, missing)))
        .thenApply(
            reply ->
                reply.toBuilder()
                    .setJson(prefix.concat(reply.getJson().substring("{".length())))
                    .build());
  }

  private void refreshConfirmation() {
    if (isClosed) {
      return;
    }
    Confirmation last = lastConfirmation;
    if (last == null || last.isOlderThan(REFRESH_INTERVAL_MILLIS / 2)) {
      var _ = confirmVersions(Deadline.afterMillis(REFRESH_INTERVAL_MILLIS));
    }
    CompletableFuture.delayedExecutor(
            REFRESH_INTERVAL_MILLIS, TimeUnit.MILLISECONDS, transport::queueTask)
        .execute(this::refreshConfirmation);
  }

  private CompletableFuture<Set<String>> findMissingMembers(NetworkView view, Deadline deadline) {
    Deadline checkDeadline =
        Deadline.afterMillis(Math.min(MAX_CHECK_MILLIS, deadline.getRemainingMillis() / 2));
    Set<String> missing = ConcurrentHashMap.newKeySet();
    List<CompletableFuture<Boolean>> checks =
        view.graph().layouts().keySet().stream()
            .filter(
                peer ->
                    !RetainedNames.isRetained(peer) && !view.graph().departedPeers().contains(peer))
            .map(
                member ->
                    transport
                        .sendRequest(
                            member,
                            PublicationCheck.TYPE,
                            PublicationCheck.fromView(view, member).encodeCheck(),
                            checkDeadline)
                        .handle((_, failure) -> failure != null && missing.add(member)))
            .toList();
    return CompletableFuture.allOf(checks.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> missing);
  }

  @SuppressWarnings("ReferenceEquality") // Comparing views would take longer than planning.
  private NetworkView restrictView(NetworkView view, Set<String> missing) {
    Restriction last = lastRestriction;
    if (last != null && last.original() == view && last.missing().equals(missing)) {
      return last.restricted();
    }
    NetworkView restricted = WithdrawnCodeRows.removeUnconfirmed(view, missing);
    lastRestriction = new Restriction(view, missing, restricted);
    return restricted;
  }
}
