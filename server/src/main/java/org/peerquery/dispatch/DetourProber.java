package org.peerquery.dispatch;

import io.netty.channel.EventLoop;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.peerquery.dispatch.PeerHealth.Route;

/**
 * Finds a relay for each peer that its usual route does not reach, as in a partial partition. It
 * probes in the background, because most such peers are down, and a query that tried several relays
 * would wait for each to detect that. Confined to the event loop.
 */
final class DetourProber {
  private static final long PROBE_INTERVAL_MILLIS = 400;

  /** Sends summary checks. */
  interface Sender {
    /**
     * Checks each of {@code peers} through {@code relay}.
     *
     * @param relay null for each peer's usual relay
     * @param listener receives each peer that was reached, or not, in time
     */
    void probePeers(
        List<String> peers, @Nullable String relay, BiConsumer<String, Boolean> listener);
  }

  private final EventLoop eventLoop;
  private final String localName;
  private final PeerHealth health;
  private final Sender sender;
  private final Supplier<List<String>> candidateSupplier;
  private boolean isProbeScheduled;
  private int roundCount;

  /** {@code candidateSupplier} returns the members that may serve as a detour. */
  DetourProber(
      EventLoop eventLoop,
      String localName,
      PeerHealth health,
      Sender sender,
      Supplier<List<String>> candidateSupplier) {
    this.eventLoop = eventLoop;
    this.localName = localName;
    this.health = health;
    this.sender = sender;
    this.candidateSupplier = candidateSupplier;
  }

  /** Probes until no peer has a failed route. */
  void scheduleProbes() {
    if (!isProbeScheduled && !eventLoop.isShuttingDown()) {
      isProbeScheduled = true;
      var _ = eventLoop.schedule(this::sendProbes, PROBE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private void sendProbes() {
    isProbeScheduled = false;
    List<String> candidates = candidateSupplier.get();
    health.expireRouteFailures(/* expiresAll= */ candidates.size() < 2);
    if (!health.hasRouteFailures()) {
      return;
    }
    scheduleProbes();
    String candidate = candidates.get(Math.floorMod(roundCount++, candidates.size()));
    sender.probePeers(
        health.listPeersWithoutDetour(),
        candidate,
        (peer, isReached) -> {
          if (isReached) {
            health.recordDetour(peer, candidate);
          }
        });
    for (Route route : Route.values()) {
      sender.probePeers(
          health.listFailedPeers(route),
          route == Route.DIRECT ? localName : null,
          (peer, isReached) -> health.recordProbe(peer, route, isReached));
    }
  }
}
