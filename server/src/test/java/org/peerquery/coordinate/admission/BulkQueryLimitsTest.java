package org.peerquery.coordinate.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.coordinate.admission.BulkQueryLimits.MIN_LARGE_ANSWER_BYTES;

import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class BulkQueryLimitsTest {
  private static final String SQL = "SELECT title FROM letter";
  private static final int REQUEST_COUNT = 100;

  private final AtomicLong nowNanos = new AtomicLong();
  private final BulkQueryLimits limits = new BulkQueryLimits(nowNanos::get);

  @Test
  void smallOrCompleteAnswersStartNoLimit() {
    runBurst(MIN_LARGE_ANSWER_BYTES - 1, /* hasOverloadedPeer= */ true);
    runBurst(MIN_LARGE_ANSWER_BYTES, /* hasOverloadedPeer= */ false);
    assertThat(runBurst(0, /* hasOverloadedPeer= */ false)).isEqualTo(REQUEST_COUNT);
  }

  @Test
  void limitAppliesToOneTextOfOneClientAndThenGrows() {
    runBurst(MIN_LARGE_ANSWER_BYTES, /* hasOverloadedPeer= */ true);
    assertThat(IntStream.range(0, REQUEST_COUNT))
        .allMatch(_ -> limits.admitQuery(2, SQL) && limits.admitQuery(1, SQL + " LIMIT 5"));
    assertThat(
            IntStream.range(0, 5)
                .map(_ -> runBurst(MIN_LARGE_ANSWER_BYTES, /* hasOverloadedPeer= */ false)))
        .containsExactly(2, 2, 3, 4, 5);
  }

  @Test
  void largeAnswersAmongSmallOnesStartNoLimit() {
    for (int index = 0; index < REQUEST_COUNT; index++) {
      assertThat(limits.admitQuery(1, SQL)).isTrue();
      boolean isSmall = index % BulkQueryLimits.MIN_CONSECUTIVE_OVERLOADS == 0;
      limits.recordAnswer(
          1, SQL, isSmall ? 0 : MIN_LARGE_ANSWER_BYTES, /* hasOverloadedPeer= */ true);
    }
  }

  @Test
  void idleLimitExpires() {
    runBurst(MIN_LARGE_ANSWER_BYTES, /* hasOverloadedPeer= */ true);
    nowNanos.addAndGet(BulkQueryLimits.EXPIRY_NANOS + 1);
    assertThat(runBurst(0, /* hasOverloadedPeer= */ false)).isEqualTo(REQUEST_COUNT);
  }

  /** Returns how many concurrent queries were admitted. */
  private int runBurst(int byteCount, boolean hasOverloadedPeer) {
    int admittedCount = 0;
    while (admittedCount < REQUEST_COUNT && limits.admitQuery(1, SQL)) {
      admittedCount++;
    }
    for (int index = 0; index < admittedCount; index++) {
      limits.recordAnswer(1, SQL, byteCount, hasOverloadedPeer);
      limits.recordEnd(1, SQL);
    }
    return admittedCount;
  }
}
