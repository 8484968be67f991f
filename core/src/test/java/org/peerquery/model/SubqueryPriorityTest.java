package org.peerquery.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

final class SubqueryPriorityTest {
  @Test
  @Timeout(60)
  void backgroundWorkPausesAndResumesWhileSubqueriesOccupyAllCores() throws InterruptedException {
    int coreCount = Runtime.getRuntime().availableProcessors();
    AtomicLong stepCount = new AtomicLong();
    IntStream.range(0, coreCount).forEach(_ -> SubqueryPriority.beginSubquery());
    Thread background =
        Thread.ofPlatform()
            .start(
                () -> {
                  while (!Thread.currentThread().isInterrupted()) {
                    SubqueryPriority.yieldToSubqueries();
                    stepCount.incrementAndGet();
                  }
                });
    try {
      while (background.getState() != Thread.State.TIMED_WAITING) {
        Thread.sleep(1);
      }
      for (long pausedCount = stepCount.get(); stepCount.get() == pausedCount; ) {
        Thread.sleep(1);
      }
      assertThat(background.isAlive()).isTrue();
    } finally {
      background.interrupt();
      background.join();
      IntStream.range(0, coreCount).forEach(_ -> SubqueryPriority.endSubquery());
    }
  }
}
