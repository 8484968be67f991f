package org.peerquery.publish;

import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Manifest;
import org.peerquery.storage.config.Publishing;

/**
 * Decides when a publish starts without a command. It keeps times as readings of a monotonic clock,
 * so a correction of the wall clock moves none. Used by one thread.
 */
final class RefreshSchedule {
  /** A refresh comes early by up to this share of the interval, so that members drift apart. */
  private static final double JITTER = 0.2;

  private static final Duration MAX_OVERDUE_DELAY = Duration.ofMinutes(1);
  private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(500);
  private static final Duration MAX_RETRY_DELAY = Duration.ofMinutes(5);

  private final Publishing settings;
  private final RandomGenerator random;
  private final LongSupplier nanoClock;
  private @Nullable Manifest scheduledManifest;
  private Duration refreshAt = Duration.ZERO;
  private Duration earliestStart;
  private Duration retryDelay = MIN_RETRY_DELAY;

  RefreshSchedule(Publishing settings, RandomGenerator random, LongSupplier nanoClock) {
    this.settings = settings;
    this.random = random;
    this.nanoClock = nanoClock;
    earliestStart = readClock();
  }

  /**
   * Returns when to publish next, or null for never.
   *
   * @param isValid whether the store holds the snapshot of {@code manifest}, and peer.yaml is
   *     unchanged since its publish
   */
  @Nullable Instant findNextStart(@Nullable Manifest manifest, boolean isValid, Instant now) {
    Instant origin = now.minus(readClock());
    Instant earliest = origin.plus(earliestStart);
    boolean hasSnapshot = manifest != null && manifest.hasSnapshot();
    Duration interval = settings.refreshInterval();
    if (hasSnapshot != (settings.mode() == Publishing.Mode.SNAPSHOT)) {
      return getEarliestStart(now);
    }
    if (manifest == null || !hasSnapshot || interval == null) {
      return null;
    }
    if (manifest.isSuspended() || !isValid) {
      return getEarliestStart(now);
    }
    if (scheduledManifest == null || scheduledManifest.version() != manifest.version()) {
      scheduledManifest = manifest;
      Instant exportedAt =
          Instant.ofEpochMilli(Math.min(manifest.exportedAtMillis(), now.toEpochMilli()));
      Instant start = exportedAt.plus(interval).minus(drawShare(interval, JITTER));
      if (start.isBefore(now)) {
        start =
            now.plus(
                Collections.min(
                    List.of(drawShare(interval, JITTER), drawShare(MAX_OVERDUE_DELAY, 1))));
      }
      refreshAt = Duration.between(origin, start);
    }
    return getLater(origin.plus(refreshAt), earliest);
  }

  /** Returns when a publish may start that is due now. */
  Instant getEarliestStart(Instant now) {
    return getLater(now, now.minus(readClock()).plus(earliestStart));
  }

  /**
   * The next start waits for as long as this publish took, so exports use at most half the time.
   */
  void recordPublish(Duration duration, boolean succeeded) {
    Duration pause = duration;
    if (succeeded) {
      retryDelay = MIN_RETRY_DELAY;
    } else {
      pause = pause.plus(retryDelay);
      retryDelay =
          Collections.min(
              List.of(
                  retryDelay.multipliedBy(2),
                  MAX_RETRY_DELAY,
                  Objects.requireNonNullElse(settings.refreshInterval(), MAX_RETRY_DELAY)));
    }
    earliestStart = readClock().plus(pause);
  }

  private Duration readClock() {
    return Duration.ofNanos(nanoClock.getAsLong());
  }

  private Duration drawShare(Duration duration, double maxShare) {
    return Duration.ofMillis((long) (duration.toMillis() * random.nextDouble(maxShare)));
  }

  private static Instant getLater(Instant first, Instant second) {
    return first.isAfter(second) ? first : second;
  }
}
