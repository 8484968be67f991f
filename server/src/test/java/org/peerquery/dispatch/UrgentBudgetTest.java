package org.peerquery.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class UrgentBudgetTest {
  private static final int PEER_COUNT = 100;
  private static final long INTERVAL_NANOS = 50_000_000;

  @Test
  void largeCallsGetHalfAMessageForEachPeerAndIntervalAndSmallOnesAlwaysPass() {
    UrgentBudget budget = new UrgentBudget();
    long nowNanos = System.nanoTime();
    int messageCount = 0;
    for (int call = 0; call < 1_000; call++) {
      nowNanos += INTERVAL_NANOS / 10;
      messageCount += budget.tryAcquire(20, PEER_COUNT, INTERVAL_NANOS, nowNanos) ? 20 : 0;
    }

    assertThat(messageCount).isBetween(5_000, 5_000 + PEER_COUNT);
    for (int call = 0; call < PEER_COUNT; call++) {
      assertThat(budget.tryAcquire(1, PEER_COUNT, INTERVAL_NANOS, nowNanos)).isTrue();
    }
  }
}
