package org.peerquery.model;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MemoryBudgetTest {
  @ParameterizedTest
  @CsvSource({"256, 95", "2048, 80", "4096, 70", "12288, 70"})
  void fullCachesAndQueriesLeaveRoomInTheHeap(long heapMebibytes, long maxPercentage) {
    long heapBytes = heapMebibytes << 20;
    assertThat(MemoryBudget.computeReservedBytes(heapBytes, false))
        .isLessThan(heapBytes * maxPercentage / 100);
  }
}
