package org.peerquery.dispatch;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Finds the relays that are far from this coordinator. A snapshot's subquery waits for no batch, so
 * any relay can carry it, and a near one saves a round trip between sites. It has no timer, so an
 * idle coordinator sends nothing. Confined to the event loop.
 */
final class RelayDistances {
  static final long REFRESH_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** At least one in this many usable relays counts as near, which bounds the load of each. */
  private static final int NEAR_SHARE_DIVISOR = 5;

  /** A relay is as near as those up to half as much again, plus this. */
  private static final long TOLERANCE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** A distance is the lesser of two probes, so that one delayed probe moves no group. */
  private record Probes(long latestNanos, long previousNanos) {}

  private final Function<String, CompletableFuture<Long>> prober;
  private final Map<String, Probes> probesByRelay = new ConcurrentHashMap<>();
  private List<String> probedRelays = List.of();
  private long probeNanos;

  /** {@code prober} measures the round trip to a relay in nanoseconds. */
  RelayDistances(Function<String, CompletableFuture<Long>> prober) {
    this.prober = prober;
  }

  /**
   * Returns indexes of {@code relays}. A relay that has never answered a probe is not among them.
   */
  BitSet findFarRelays(List<String> relays, BitSet unusable, long nowNanos) {
    refreshProbes(relays, nowNanos);
    long[] distances = relays.stream().mapToLong(this::getDistanceNanos).toArray();
    long[] sorted =
        IntStream.range(0, distances.length)
            .filter(relay -> !unusable.get(relay) && distances[relay] >= 0)
            .mapToLong(relay -> distances[relay])
            .sorted()
            .toArray();
    BitSet far = new BitSet();
    if (sorted.length > 0) {
      long limitNanos = sorted[(sorted.length - 1) / NEAR_SHARE_DIVISOR] * 3 / 2 + TOLERANCE_NANOS;
      for (int relay = 0; relay < distances.length; relay++) {
        far.set(relay, distances[relay] > limitNanos);
      }
    }
    return far;
  }

  /** Returns -1 if it is unknown. */
  private long getDistanceNanos(String relay) {
    Probes probes = probesByRelay.get(relay);
    return probes == null ? -1 : Math.min(probes.latestNanos, probes.previousNanos);
  }

  private void refreshProbes(List<String> relays, long nowNanos) {
    if (relays.equals(probedRelays) && nowNanos - probeNanos < REFRESH_NANOS) {
      return;
    }
    probedRelays = relays;
    probeNanos = nowNanos;
    probesByRelay.keySet().retainAll(relays);
    for (String relay : relays) {
      var _ =
          prober
              .apply(relay)
              .thenAccept(
                  nanos ->
                      probesByRelay.merge(
                          relay,
                          new Probes(nanos, nanos),
                          (earlier, _) -> new Probes(nanos, earlier.latestNanos)));
    }
  }
}
