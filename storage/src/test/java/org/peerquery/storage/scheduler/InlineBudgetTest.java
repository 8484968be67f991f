package org.peerquery.storage.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class InlineBudgetTest {
  private static final long BURST_NANOS = InlineBudget.MAX_CREDIT_NANOS;

  private final InlineBudget budget = new InlineBudget(0);

  @Test
  void idleTimeEarnsOneBurstAtMost() {
    budget.beginEvaluation(100 * BURST_NANOS);
    assertThat(budget.hasCredit(101 * BURST_NANOS - 1)).isTrue();
    assertThat(budget.hasCredit(101 * BURST_NANOS)).isFalse();
  }

  @Test
  void overrunIsFollowedByAsMuchTimeWithoutEvaluation() {
    budget.beginEvaluation(0);
    budget.endEvaluation(4 * BURST_NANOS);
    budget.beginEvaluation(7 * BURST_NANOS);
    assertThat(budget.hasCredit(7 * BURST_NANOS)).isFalse();
    budget.endEvaluation(7 * BURST_NANOS);
    budget.beginEvaluation(7 * BURST_NANOS + 1);
    assertThat(budget.hasCredit(7 * BURST_NANOS + 1)).isTrue();
  }
}
