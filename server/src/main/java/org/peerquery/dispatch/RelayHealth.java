package org.peerquery.dispatch;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides which relays a call avoids, because every query would wait for them. Not thread-safe.
 *
 * <ul>
 *   <li>A <i>silent</i> relay has sent nothing since a call to it was hedged.
 *   <li>A <i>slow</i> one has round trips that stay far longer than the others'.
 *   <li>One that was down or slow <i>recovers</i>, with a growing share of the calls. A new JVM
 *       without connections would otherwise get its whole load at once.
 * </ul>
 */
final class RelayHealth {
  /** A round trip is slow if it exceeds twice the median by this much. */
  static final long TOLERANCE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Outlasts a pause of the relay's collector, and a burst. */
  static final long MIN_SLOW_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** If most relays take longer for a round trip, their links or machines are congested. */
  static final long CONGESTED_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** A relay whose latest round trip ended earlier may have failed. */
  static final long MAX_REPLY_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  static final long RECOVERY_NANOS = TimeUnit.SECONDS.toNanos(20);

  private static final class Entry {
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

  /** {@code isSuspected} is the verdict of the failure detector. */
  RelayHealth(Predicate<String> isSuspected, LongSupplier nanoClock) {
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

  private Entry getEntry(String relay) {
    return entries.computeIfAbsent(relay, _ -> new Entry());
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
