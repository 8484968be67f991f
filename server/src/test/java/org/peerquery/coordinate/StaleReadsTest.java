package org.peerquery.coordinate;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.peerquery.model.Versions;

final class StaleReadsTest {
  private static final long HOUR_MILLIS = TimeUnit.HOURS.toMillis(1);

  @Test
  void confirmationAgesByEitherClock() {
    assertThat(createConfirmation(0, 0).isOlderThan(HOUR_MILLIS)).isFalse();
    assertThat(createConfirmation(0, 2).isOlderThan(HOUR_MILLIS)).as("suspended").isTrue();
    assertThat(createConfirmation(2, 0).isOlderThan(HOUR_MILLIS)).as("clock set back").isTrue();
  }

  private static StaleReads.Confirmation createConfirmation(int monotonicHours, int wallHours) {
    return new StaleReads.Confirmation(
        new Versions(1, 1),
        System.nanoTime() - TimeUnit.HOURS.toNanos(monotonicHours),
        Instant.now().minusMillis(wallHours * HOUR_MILLIS));
  }
}
