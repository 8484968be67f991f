package org.peerquery.model;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class MemoryBudgetTest {
  @ParameterizedTest
  @CsvSource({"256, 95", "2048, 80", "4096, 70", "12288, 70"})
  void fullCachesAndQueriesLeaveRoomInTheHeap(long heapMebibytes, long maxPercentage) {
    long heapBytes = heapMebibytes << 20;
    assertThat(MemoryBudget.computeReservedBytes(heapBytes, false))
        .isLessThan(heapBytes * maxPercentage / 100);
  }

  @Test
  @ExpectedToFail("the limits of a member's own work are not reserved")
  void evaluationAndIndexesFitBesideTheQueriesOfAStandIn() {
    long heapBytes = 512 << 20;
    assertThat(
            MemoryBudget.computeReservedBytes(heapBytes, /* isStandIn= */ true)
                + MemoryBudget.EVALUATION.computeBytes(heapBytes)
                + MemoryBudget.VALUE_INDEXES.computeBytes(heapBytes)
                + MemoryBudget.WORD_DICTIONARIES.computeBytes(heapBytes)
                + MemoryBudget.ROW_ARRAYS.computeBytes(heapBytes))
        .isLessThan(heapBytes);
  }
}
