package org.peerquery.publish;

import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Manifest;
import org.peerquery.storage.config.Publishing;

/** Decides when a publish starts without a command. Used by one thread. */
final class RefreshSchedule {
  /** A refresh comes early by up to this share of the interval, so that members drift apart. */
  private static final double JITTER = 0.2;

  private static final Duration MAX_OVERDUE_DELAY = Duration.ofMinutes(1);
  private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(500);
  private static final Duration MAX_RETRY_DELAY = Duration.ofMinutes(5);

  private final Publishing settings;
  private final RandomGenerator random;
  private @Nullable Manifest scheduledManifest;
  private Instant refreshAt = Instant.MAX;
  private Instant earliestStart = Instant.MIN;
  private Duration retryDelay = MIN_RETRY_DELAY;

  RefreshSchedule(Publishing settings, RandomGenerator random) {
    this.settings = settings;
    this.random = random;
  }

  /**
   * Returns when to publish next, or null for never.
   *
   * @param isValid whether the store holds the snapshot of {@code manifest}, and peer.yaml is
   *     unchanged since its publish
   */
  @Nullable Instant findNextStart(@Nullable Manifest manifest, boolean isValid, Instant now) {
    boolean hasSnapshot = manifest != null && manifest.hasSnapshot();
    Duration interval = settings.refreshInterval();
    if (hasSnapshot != (settings.mode() == Publishing.Mode.SNAPSHOT)) {
      return getLater(now, earliestStart);
    }
    if (manifest == null || !hasSnapshot || interval == null) {
      return null;
    }
    if (manifest.isSuspended() || !isValid) {
      return getLater(now, earliestStart);
    }
    if (scheduledManifest == null || scheduledManifest.version() != manifest.version()) {
      scheduledManifest = manifest;
      Instant exportedAt =
          Instant.ofEpochMilli(Math.min(manifest.exportedAtMillis(), now.toEpochMilli()));
      refreshAt = exportedAt.plus(interval).minus(drawShare(interval, JITTER));
      if (refreshAt.isBefore(now)) {
        refreshAt =
            now.plus(
                Collections.min(
                    List.of(drawShare(interval, JITTER), drawShare(MAX_OVERDUE_DELAY, 1))));
      }
    }
    return getLater(refreshAt, earliestStart);
  }

  /**
   * The next start waits for as long as this publish took, so exports use at most half the time.
   */
  void recordPublish(Instant start, Instant end, boolean succeeded) {
    Duration pause = Duration.between(start, end);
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
    earliestStart = end.plus(pause);
  }

  private Duration drawShare(Duration duration, double maxShare) {
    return Duration.ofMillis((long) (duration.toMillis() * random.nextDouble(maxShare)));
  }

  private static Instant getLater(Instant first, Instant second) {
    return first.isAfter(second) ? first : second;
  }
}
