package org.peerquery.rewrite;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class GoalNodeTest {
  @Test
  void replayAmongManyGoalsRepeatsNoContainmentTest() {
    List<GoalNode> kept =
        Stream.generate(() -> new GoalNode(new byte[0], new GoalMeasures(0, 0, 0, 1, true)))
            .limit(100)
            .toList();
    AtomicInteger testCount = new AtomicInteger();
    for (int search = 0; search < 2; search++) {
      for (int index = 1; index < kept.size(); index++) {
        assertThat(
                kept.getFirst()
                    .containsNode(
                        kept.get(index), index, () -> testCount.incrementAndGet() % 2 == 0))
            .isEqualTo(index % 2 == 0);
      }
    }
    assertThat(testCount).hasValue(kept.size() - 1);
  }
}
