package org.peerquery.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class TransferWindowTest {
  /** The link sends one chunk in {@code chunkMillis}, and further chunks queue before it. */
  @ParameterizedTest
  @CsvSource({"100, 5", "100, 0.5", "1, 50", "1, 0.125"})
  void windowFillsTheLinkWithoutALongQueue(double latencyMillis, double chunkMillis) {
    TransferWindow window = new TransferWindow();
    for (int step = 0; step < 500; step++) {
      double roundTripMillis =
          Math.max(latencyMillis + chunkMillis, window.getSize() * chunkMillis);
      assertThat(roundTripMillis - latencyMillis - chunkMillis)
          .isLessThanOrEqualTo(5 + chunkMillis);
      window.recordRoundTrip((long) (roundTripMillis * 1e6));
    }
    assertThat(window.getSize())
        .isGreaterThanOrEqualTo(
            Math.min(TransferWindow.MAX_SIZE - 1, (int) (latencyMillis / chunkMillis)));
  }

  @Test
  void busyCoresThatDelayHalfOfTheChunksLeaveTheWindowOpen() {
    TransferWindow window = new TransferWindow();
    Random random = new Random(1);
    for (int step = 0; step < 500; step++) {
      window.recordRoundTrip((long) ((40 + (random.nextBoolean() ? 20 : 0)) * 1e6));
    }
    assertThat(window.getSize()).isGreaterThan(TransferWindow.MAX_SIZE / 2);
  }
}
