package org.peerquery.rewrite;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.peerquery.logic.Goal;
import org.peerquery.logic.Subsumption;
import org.peerquery.model.Row;
import org.peerquery.rewrite.term.GoalHalver;
import org.peerquery.rewrite.term.Goals;

final class GoalHalverTest {
  @Test
  void halvesHaveTheRowsOfTheGoal() {
    Goal goal = TestGoals.parseGoal("xyz: r(x,k) ? s(k,y) | r(y,k) | s(y,x) ? r(k,z) | s(z,k)");
    List<Goal> halves = GoalHalver.splitGoal(goal, 6);

    assertThat(halves).hasSize(6).allMatch(half -> Goals.countParts(half) <= 6);
    Random random = new Random(1);
    for (int round = 0; round < 200; round++) {
      List<List<Row>> tables = TestGoals.drawTables(random);
      List<Row> rows =
          halves.stream()
              .flatMap(half -> TestGoals.evaluateGoal(half, tables).stream())
              .distinct()
              .toList();
      assertThat(Subsumption.removeSubsumed(rows))
          .containsExactlyInAnyOrderElementsOf(TestGoals.evaluateGoal(goal, tables));
    }
  }
}
