package org.peerquery.bench;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** When each peer was down, in {@link System#nanoTime} values. Thread-safe. */
final class OutageLog {
  private static final long GRACE_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long NOT_ENDED = Long.MAX_VALUE;

  private final Map<Integer, List<Outage>> outagesByPeer = new HashMap<>();

  private record Outage(long startNanos, long endNanos) {}

  /** Returns false if {@code peer} is already down. */
  synchronized boolean beginOutage(int peer, long nanoTime) {
    return !isDown(peer)
        && outagesByPeer
            .computeIfAbsent(peer, _ -> new ArrayList<>())
            .add(new Outage(nanoTime, NOT_ENDED));
  }

  synchronized void endOutage(int peer, long nanoTime) {
    List<Outage> outages = Objects.requireNonNull(outagesByPeer.get(peer));
    outages.add(new Outage(outages.removeLast().startNanos(), nanoTime));
  }

  synchronized boolean isDown(int peer) {
    List<Outage> outages = outagesByPeer.get(peer);
    return outages != null && outages.getLast().endNanos() == NOT_ENDED;
  }

  /** Tests whether {@code peer} was down during a query or the 2 s before it. */
  synchronized boolean explainsUnreached(int peer, long queryStartNanos, long queryEndNanos) {
    return outagesByPeer.getOrDefault(peer, List.of()).stream()
        .anyMatch(
            outage ->
                outage.startNanos() <= queryEndNanos
                    && outage.endNanos() >= queryStartNanos - GRACE_NANOS);
  }
}
