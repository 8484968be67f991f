package org.peerquery.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BaseRoundTripTest {
  private static final int SAMPLES_PER_WINDOW = 20;

  private final BaseRoundTrip baseRoundTrip = new BaseRoundTrip();
  private long nowNanos = -1_000;

  @Test
  void followsLongerRouteAfterTwoWindowsAndShorterRouteAtOnce() {
    assertThat(baseRoundTrip.getNanos()).isZero();
    assertThat(recordSamples(SAMPLES_PER_WINDOW, 2)).isEqualTo(2);
    assertThat(recordSamples(SAMPLES_PER_WINDOW, 50)).isEqualTo(2);
    assertThat(recordSamples(1, 50)).isEqualTo(50);
    assertThat(recordSamples(1, 2)).isEqualTo(2);
  }

  @Test
  void ignoresQueueingThatSomeSamplesEscape() {
    assertThat(recordSamples(10 * SAMPLES_PER_WINDOW + 1, 40, 25, 3, 60)).isEqualTo(3);
  }

  @Test
  void keepsItsEstimateOverAnIdlePeriod() {
    recordSamples(1, 2);
    nowNanos += 100 * BaseRoundTrip.WINDOW_NANOS;
    assertThat(recordSamples(1, 80)).isEqualTo(2);
  }

  private long recordSamples(int sampleCount, long... roundTripNanos) {
    for (int index = 0; index < sampleCount; index++) {
      baseRoundTrip.recordSample(roundTripNanos[index % roundTripNanos.length], nowNanos);
      nowNanos += BaseRoundTrip.WINDOW_NANOS / SAMPLES_PER_WINDOW;
    }
    return baseRoundTrip.getNanos();
  }
}
