package org.peerquery.dispatch;

import io.netty.channel.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds a relay for each peer that its usual route does not reach, as in a partial partition. It
 * probes in the background, because most such peers are down, and a query that tried several relays
 * would wait for each to detect that. Confined to the event loop.
 */
final class Detours {
  private static final long PROBE_INTERVAL_MILLIS = 400;
  private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Sends summary checks. */
  interface Prober {
    /**
     * Checks each of {@code peers} through {@code relay}.
     *
     * @param relay null for each peer's usual route
     * @param listener receives each peer that was reached, or not, in time
     */
    void probePeers(
        List<String> peers, @Nullable String relay, BiConsumer<String, Boolean> listener);
  }

  private static final class Entry {
    @Nullable String relay;
    boolean hasFailedProbe;
    long foundNanos;
    long usedNanos;
  }

  private final EventLoop eventLoop;
  private final Prober prober;
  private final Supplier<List<String>> candidateSupplier;
  private final Map<String, Entry> entries = new HashMap<>();
  private boolean isProbeScheduled;
  private int roundCount;

  /** {@code candidateSupplier} returns the members that may serve as a detour. */
  Detours(EventLoop eventLoop, Prober prober, Supplier<List<String>> candidateSupplier) {
    this.eventLoop = eventLoop;
    this.prober = prober;
    this.candidateSupplier = candidateSupplier;
  }

  boolean isEmpty() {
    return entries.isEmpty();
  }

  /** Returns null if {@code peer} takes its usual route. */
  @Nullable String findRelay(String peer) {
    Entry entry = entries.get(peer);
    if (entry == null) {
      return null;
    }
    entry.usedNanos = System.nanoTime();
    return entry.relay;
  }

  /** Records that a call which began at {@code startNanos} may not have reached {@code peer}. */
  void recordFailure(String peer, long startNanos) {
    Entry entry = entries.computeIfAbsent(peer, _ -> new Entry());
    // An earlier call has not taken the detour.
    if (startNanos - entry.foundNanos > 0) {
      entry.relay = null;
    }
    entry.usedNanos = System.nanoTime();
    scheduleProbes();
  }

  private void scheduleProbes() {
    if (!isProbeScheduled && !eventLoop.isShuttingDown()) {
      isProbeScheduled = true;
      var _ = eventLoop.schedule(this::sendProbes, PROBE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private void sendProbes() {
    isProbeScheduled = false;
    long nowNanos = System.nanoTime();
    entries.values().removeIf(entry -> nowNanos - entry.usedNanos > IDLE_NANOS);
    List<String> candidates = candidateSupplier.get();
    if (entries.isEmpty() || candidates.size() < 2) {
      entries.clear();
      return;
    }
    scheduleProbes();
    String candidate = candidates.get(Math.floorMod(roundCount++, candidates.size()));
    prober.probePeers(
        entries.entrySet().stream()
            .filter(entry -> entry.getValue().hasFailedProbe && entry.getValue().relay == null)
            .map(Map.Entry::getKey)
            .toList(),
        candidate,
        (peer, isReached) -> {
          Entry entry = entries.get(peer);
          if (isReached && entry != null) {
            entry.relay = candidate;
            entry.foundNanos = System.nanoTime();
          }
        });
    prober.probePeers(
        List.copyOf(entries.keySet()),
        null,
        (peer, isReached) -> {
          Entry entry = isReached ? entries.remove(peer) : entries.get(peer);
          if (entry != null) {
            entry.hasFailedProbe = true;
          }
        });
  }
}
