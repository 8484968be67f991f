package org.peerquery.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EvaluationBudgetTest {
  private static final long CALL_NANOS = 2_000_000;
  private static final int CALL_COUNT = 10_000;

  @ParameterizedTest
  @CsvSource({"1, 0.25", "2, 0.5", "4, 1", "50, 1"})
  void limitsEvaluationToItsShareOfTheTime(int callDurationsPerArrival, double expectedShare) {
    EvaluationBudget budget = new EvaluationBudget(-1_000_000 * CALL_NANOS);
    int evaluatedCount = 0;
    for (long index = 0; index < CALL_COUNT; index++) {
      long nowNanos = index * callDurationsPerArrival * CALL_NANOS;
      if (!budget.isExhausted(nowNanos)) {
        budget.recordEvaluation(nowNanos, nowNanos + CALL_NANOS);
        evaluatedCount++;
      }
    }
    assertThat((double) evaluatedCount / CALL_COUNT).isCloseTo(expectedShare, within(0.01));
  }
}
