package org.peerquery.coordinate.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.peerquery.coordinate.admission.ConcurrencyLimit.LoadSignal;

final class AskerLimitTest {
  private long nowNanos;
  private final AskerLimit limit = new AskerLimit(() -> nowNanos);

  @Test
  void answersWidenAnUnusedWindow() {
    assertThat(getWindowSize()).isEqualTo(AskerLimit.INITIAL_LIMIT);
    recordAnswers(200);
    assertThat(getWindowSize()).isEqualTo(AskerLimit.INITIAL_LIMIT + 200);
    recordAnswers(5_000);
    assertThat(getWindowSize()).isEqualTo(AskerLimit.MAX_LIMIT);
  }

  @Test
  void refusalsShrinkTheWindowToTheRemainingQueriesAndSlowItsGrowth() {
    recordAnswers(200);
    recordRefusals(10);
    assertThat(getWindowSize()).isEqualTo(9);
    assertThat(limit.getOverloadQueueLength()).isZero();
    recordAnswers(16);
    assertThat(getWindowSize()).isEqualTo(11);
  }

  @Test
  void idleAskerKeepsItsMinimumAndRegainsTheInitialWindow() {
    recordRefusals(1);
    assertThat(getWindowSize()).isEqualTo(AskerLimit.MIN_LIMIT);
    nowNanos += AskerLimit.CONGESTION_NANOS;
    assertThat(getWindowSize()).isEqualTo(AskerLimit.INITIAL_LIMIT);
  }

  @Test
  void failuresFromOnePauseChangeNothing() {
    recordAnswers(200);
    for (int runningCount = 10; runningCount > 0; runningCount--) {
      nowNanos += AskerLimit.CONFIRMATION_NANOS;
      limit.recordSignal(LoadSignal.CONGESTION, 0, runningCount);
    }
    assertThat(getWindowSize()).isEqualTo(AskerLimit.INITIAL_LIMIT + 200);
    assertThat(limit.getOverloadQueueLength()).isEqualTo(getWindowSize() / 4);
  }

  /** Records the refusals of two successive queries. */
  private void recordRefusals(int runningCount) {
    limit.recordSignal(LoadSignal.CONGESTION, nowNanos, runningCount);
    nowNanos += AskerLimit.CONFIRMATION_NANOS;
    limit.recordSignal(LoadSignal.CONGESTION, nowNanos, runningCount);
  }

  private void recordAnswers(int count) {
    IntStream.range(0, count).forEach(_ -> limit.recordSignal(LoadSignal.HEADROOM, 0, 1));
  }

  private long getWindowSize() {
    return IntStream.iterate(0, count -> limit.allowsQuery(count, count), count -> count + 1)
        .count();
  }
}
