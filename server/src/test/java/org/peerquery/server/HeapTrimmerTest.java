package org.peerquery.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HeapTrimmerTest {
  private long usedMebibytes = 8;
  private long liveMebibytes = 8;
  private boolean isIdle = true;
  private final HeapTrimmer trimmer =
      new HeapTrimmer(() -> usedMebibytes << 20, () -> isIdle, () -> usedMebibytes = liveMebibytes);

  @Test
  void collectsAGrownHeapOnlyWhileNoRequestIsActive() {
    assertThat(checkHeapOfSize(24)).isEqualTo(24);
    isIdle = false;
    assertThat(checkHeapOfSize(25)).isEqualTo(25);
    isIdle = true;
    assertThat(checkHeapOfSize(25)).isEqualTo(8);
  }

  @Test
  void largeLiveSizeMustDoubleBeforeTheNextCollection() {
    liveMebibytes = 50;
    assertThat(checkHeapOfSize(60)).isEqualTo(50);
    assertThat(checkHeapOfSize(100)).isEqualTo(100);
    assertThat(checkHeapOfSize(101)).isEqualTo(50);
  }

  private long checkHeapOfSize(long mebibytes) {
    usedMebibytes = mebibytes;
    trimmer.checkHeap();
    return usedMebibytes;
  }
}
