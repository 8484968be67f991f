package org.peerquery.dispatch;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Finds the relays whose round trips stay far longer than the others', because of their link or
 * their machine. Every query would otherwise wait for them. Not thread-safe.
 */
final class RelayLatencies {
  /** A round trip is slow if it exceeds twice the median by this much. */
  static final long TOLERANCE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Outlasts a pause of the relay's collector, and a burst. */
  static final long MIN_SLOW_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** If most relays take longer for a round trip, their links or machines are congested. */
  static final long CONGESTED_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** A relay whose latest round trip ended earlier may have failed. */
  static final long MAX_REPLY_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  private final Map<String, Long> roundTrips = new HashMap<>();
  private final Map<String, Long> lastReplyNanos = new HashMap<>();

  /** The time of the first of each relay's consecutive slow round trips. */
  private final Map<String, Long> slowSinceNanos = new HashMap<>();

  private final Set<String> slowRelays = new HashSet<>();

  void recordRoundTrip(String relay, long roundTripNanos, long nowNanos) {
    roundTrips.put(relay, roundTripNanos);
    lastReplyNanos.put(relay, nowNanos);
    if (roundTripNanos <= TOLERANCE_NANOS
        || roundTripNanos <= TOLERANCE_NANOS + 2 * computeMedianNanos()) {
      slowSinceNanos.remove(relay);
      slowRelays.remove(relay);
    } else if (nowNanos - slowSinceNanos.computeIfAbsent(relay, _ -> nowNanos) >= MIN_SLOW_NANOS) {
      slowRelays.add(relay);
    }
  }

  boolean isSlow(String relay) {
    return slowRelays.contains(relay);
  }

  /** Returns whether {@code relay} still replies, and another would be about as late. */
  boolean isCongested(String relay, long nowNanos) {
    Long replyNanos = lastReplyNanos.get(relay);
    return replyNanos != null
        && nowNanos - replyNanos < MAX_REPLY_AGE_NANOS
        && roundTrips.size() > 1
        && computeMedianNanos() > CONGESTED_NANOS;
  }

  /** Returns the lower median, which at most half of the relays exceed. */
  private long computeMedianNanos() {
    long[] sorted = roundTrips.values().stream().mapToLong(Long::longValue).sorted().toArray();
    return sorted[(sorted.length - 1) / 2];
  }
}
