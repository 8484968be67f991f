package org.peerquery.dispatch;

import java.util.BitSet;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Manifest;

/**
 * How each peer has served this coordinator: as a relay, as a replica, and over each route. Not
 * thread-safe.
 *
 * <p>A call avoids these relays, because every query would wait for them:
 *
 * <ul>
 *   <li>A <i>silent</i> relay has sent nothing since a call to it was hedged.
 *   <li>A <i>slow</i> one has round trips that stay far longer than the others'.
 *   <li>One that was down or slow <i>recovers</i>, with a growing share of the calls. A new JVM
 *       without connections would otherwise get its whole load at once.
 * </ul>
 *
 * <p>The jobs of a peer are judged apart: a replica that loses a hedge can still be a good relay.
 */
final class PeerHealth {
  /** A round trip is slow if it exceeds twice the median by this much. */
  static final long TOLERANCE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Outlasts a pause of the relay's collector, and a burst. */
  static final long MIN_SLOW_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** If most relays take longer for a round trip, their links or machines are congested. */
  static final long CONGESTED_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** A relay whose latest round trip ended earlier may have failed. */
  static final long MAX_REPLY_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  static final long RECOVERY_NANOS = TimeUnit.SECONDS.toNanos(20);

  /** For this long, a replica that has failed or lost to a hedge is asked after the others. */
  static final long PENALTY_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** A failed route is forgotten once no call has needed its peer for this long. */
  private static final long ROUTE_IDLE_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** The way to a peer without a detour. */
  enum Route {
    DIRECT,
    RELAYED
  }

  /** A slow read must not move the summaries, whose filters another replica would build again. */
  enum ReplicaJob {
    READ,
    SUMMARY
  }

  /** The routes that do not reach one peer, and the relay that does. */
  private static final class RouteFailure {
    final Set<Route> routes = EnumSet.noneOf(Route.class);
    @Nullable String detour;
    boolean hasFailedProbe;
    long foundNanos;
    long usedNanos;
  }

  private static final class Entry {
    final Map<ReplicaJob, Long> failureNanos = new EnumMap<>(ReplicaJob.class);

    /** Negative before the first reply. */
    long roundTripNanos = -1;

    long replyNanos;

    /** The time of the first of the consecutive slow round trips. */
    @Nullable Long slowSinceNanos;

    @Nullable Long lastUnusableNanos;
    boolean isSilent;

    boolean isSlow() {
      return slowSinceNanos != null && replyNanos - slowSinceNanos >= MIN_SLOW_NANOS;
    }
  }

  private final Predicate<String> isSuspected;
  private final LongSupplier nanoClock;
  private final Map<String, Entry> entries = new HashMap<>();

  /** Apart from {@link #entries}, because it is nearly always empty, and each call tests that. */
  private final Map<String, RouteFailure> routeFailures = new HashMap<>();

  /** {@code isSuspected} is the verdict of the failure detector. */
  PeerHealth(Predicate<String> isSuspected, LongSupplier nanoClock) {
    this.isSuspected = isSuspected;
    this.nanoClock = nanoClock;
  }

  void recordRoundTrip(String relay, long roundTripNanos) {
    Entry entry = getEntry(relay);
    entry.roundTripNanos = roundTripNanos;
    entry.replyNanos = nanoClock.getAsLong();
    entry.isSilent = false;
    if (roundTripNanos <= TOLERANCE_NANOS
        || roundTripNanos <= TOLERANCE_NANOS + 2 * computeMedianNanos(roundTripNanos)) {
      entry.slowSinceNanos = null;
    } else if (entry.slowSinceNanos == null) {
      entry.slowSinceNanos = entry.replyNanos;
    }
  }

  /**
   * Marks {@code relay}, which has not answered a call, as silent. Returns false instead if it
   * answers other calls and most relays are late, since another would be about as late.
   */
  boolean tryMarkSilent(String relay) {
    Entry entry = getEntry(relay);
    boolean isCongested =
        entry.roundTripNanos >= 0
            && nanoClock.getAsLong() - entry.replyNanos < MAX_REPLY_AGE_NANOS
            && computeMedianNanos(0) > CONGESTED_NANOS;
    entry.isSilent |= !isCongested;
    return !isCongested;
  }

  /** Returns whether {@code relay} gets no calls, whose round trips could show its recovery. */
  boolean needsProbe(String relay) {
    Entry entry = getEntry(relay);
    return entry.isSilent || entry.isSlow();
  }

  boolean isUnusable(String relay) {
    return isSuspected.test(relay) || getEntry(relay).isSlow();
  }

  /**
   * Returns the indexes of the {@code relays} that one call avoids. Recovering ones are among them
   * only if half of the relays remain, since those must carry the load.
   *
   * @param draw uniformly distributed from 0 to 1
   */
  BitSet selectAvoidedRelays(List<String> relays, double draw) {
    long nowNanos = nanoClock.getAsLong();
    BitSet avoided = new BitSet();
    BitSet recovering = new BitSet();
    int unusableCount = 0;
    for (int index = 0; index < relays.size(); index++) {
      Entry entry = getEntry(relays.get(index));
      boolean isUnusable = isUnusable(relays.get(index));
      avoided.set(index, isUnusable || entry.isSilent);
      if (isUnusable) {
        entry.lastUnusableNanos = nowNanos;
        unusableCount++;
      } else if (entry.lastUnusableNanos != null) {
        double progress = (double) (nowNanos - entry.lastUnusableNanos) / RECOVERY_NANOS;
        recovering.set(index, draw > progress * progress);
      }
    }
    if (2 * (recovering.cardinality() + unusableCount) <= relays.size()) {
      avoided.or(recovering);
    }
    return avoided;
  }

  /**
   * Returns the first of the owner and the holders that has no recent failure, or else the one with
   * the oldest. At least one of them must be outside {@code excluded}.
   */
  String selectReplica(Manifest manifest, ReplicaJob job, List<String> excluded) {
    List<String> holders = manifest.mirrors().holders();
    String best = manifest.member();
    long bestAgeNanos = Long.MIN_VALUE;
    for (int index = -1; index < holders.size(); index++) {
      String replica = index < 0 ? manifest.member() : holders.get(index);
      if (excluded.contains(replica)) {
        continue;
      }
      Entry entry = entries.get(replica);
      Long failureNanos = entry == null ? null : entry.failureNanos.get(job);
      long ageNanos = failureNanos == null ? Long.MAX_VALUE : nanoClock.getAsLong() - failureNanos;
      if (ageNanos > PENALTY_NANOS) {
        return replica;
      }
      if (ageNanos > bestAgeNanos) {
        best = replica;
        bestAgeNanos = ageNanos;
      }
    }
    return best;
  }

  void recordReplicaFailure(String replica, ReplicaJob job) {
    getEntry(replica).failureNanos.put(job, nanoClock.getAsLong());
  }

  boolean hasRouteFailures() {
    return !routeFailures.isEmpty();
  }

  /** Returns the relay that replaces {@code route} to {@code peer}, or null. */
  @Nullable String findDetour(String peer, Route route) {
    RouteFailure failure = routeFailures.get(peer);
    if (failure == null || !failure.routes.contains(route)) {
      return null;
    }
    failure.usedNanos = nanoClock.getAsLong();
    return failure.detour;
  }

  /** Records that a call which began at {@code startNanos} may not have reached {@code peer}. */
  void recordRouteFailure(String peer, Route route, long startNanos) {
    RouteFailure failure = routeFailures.computeIfAbsent(peer, _ -> new RouteFailure());
    // An earlier call, or the first on its route, has not taken the detour.
    if (!failure.routes.add(route) && startNanos - failure.foundNanos > 0) {
      failure.detour = null;
    }
    failure.usedNanos = nanoClock.getAsLong();
  }

  void recordProbe(String peer, Route route, boolean isReached) {
    RouteFailure failure = routeFailures.get(peer);
    if (failure != null && !isReached) {
      failure.hasFailedProbe = true;
    } else if (failure != null && failure.routes.remove(route) && failure.routes.isEmpty()) {
      routeFailures.remove(peer);
    }
  }

  void recordDetour(String peer, String relay) {
    RouteFailure failure = routeFailures.get(peer);
    if (failure != null) {
      failure.detour = relay;
      failure.foundNanos = nanoClock.getAsLong();
    }
  }

  void expireRouteFailures(boolean expiresAll) {
    long nowNanos = nanoClock.getAsLong();
    routeFailures
        .values()
        .removeIf(failure -> expiresAll || nowNanos - failure.usedNanos > ROUTE_IDLE_NANOS);
  }

  List<String> listFailedPeers(Route route) {
    return listPeers(failure -> failure.routes.contains(route));
  }

  /** Omits the peers whose failure no probe has confirmed. */
  List<String> listPeersWithoutDetour() {
    return listPeers(failure -> failure.hasFailedProbe && failure.detour == null);
  }

  private List<String> listPeers(Predicate<RouteFailure> condition) {
    return routeFailures.entrySet().stream()
        .filter(entry -> condition.test(entry.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  private Entry getEntry(String peer) {
    return entries.computeIfAbsent(peer, _ -> new Entry());
  }

  /**
   * Returns the lower median of the round trips, or {@code defaultNanos} if only one relay has one.
   */
  private long computeMedianNanos(long defaultNanos) {
    long[] sorted =
        entries.values().stream()
            .mapToLong(entry -> entry.roundTripNanos)
            .filter(nanos -> nanos >= 0)
            .sorted()
            .toArray();
    return sorted.length < 2 ? defaultNanos : sorted[(sorted.length - 1) / 2];
  }
}
