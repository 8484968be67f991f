package org.peerquery.coordinate.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class QueryLimitTest {
  private static final long LONG_LAG_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  private final AtomicLong nowNanos = new AtomicLong();
  private final QueryLimit limit = new QueryLimit(nowNanos::get);

  @Test
  void followsTheAnswersOfOneSecondOrOfLessOnSaturatedCores() {
    assertThat(limit.getLimit(0)).isEqualTo(QueryLimit.MIN_LIMIT);
    recordAnswers(200);
    assertThat(limit.getLimit(0)).isBetween(195, 205);
    saturateCores();
    assertThat(limit.getLimit(0)).isBetween(95, 105);
    assertThat(limit.getLimit(0.5)).isBetween(35, 45);
    nowNanos.addAndGet(TimeUnit.SECONDS.toNanos(10));
    assertThat(limit.getLimit(0)).isEqualTo(QueryLimit.MIN_SATURATED_LIMIT);
  }

  @Test
  void onePauseIsNoSaturation() {
    limit.recordStartDelay(LONG_LAG_NANOS);
    assertThat(limit.getLimit(0)).isEqualTo(QueryLimit.MIN_LIMIT);
  }

  @Test
  void fallsWhileTheEventLoopLagsButNotAfterOnePause() {
    limit.recordLag(LONG_LAG_NANOS, 60, 0);
    assertThat(limit.getLimit(0)).isEqualTo(QueryLimit.MIN_LIMIT);
    limit.recordLag(LONG_LAG_NANOS, 60, 0);
    assertThat(limit.getLimit(0)).isEqualTo(30);
    IntStream.range(0, 10).forEach(_ -> limit.recordLag(LONG_LAG_NANOS, 60, 0));
    assertThat(limit.getLimit(0)).isEqualTo(QueryLimit.MIN_LAGGING_LIMIT);
    IntStream.range(0, 13).forEach(_ -> limit.recordLag(0, 4, 0));
    assertThat(limit.getLimit(0)).isEqualTo(QueryLimit.MIN_LIMIT);
  }

  private void recordAnswers(int answersPerSecond) {
    for (int index = 0; index < 20 * answersPerSecond; index++) {
      nowNanos.addAndGet(TimeUnit.SECONDS.toNanos(1) / answersPerSecond);
      limit.recordAnswer();
    }
  }

  private void saturateCores() {
    IntStream.range(0, 100).forEach(_ -> limit.recordStartDelay(20_000_000));
  }
}
