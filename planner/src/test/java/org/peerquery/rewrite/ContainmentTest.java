package org.peerquery.rewrite;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.rewrite.TestGoals.evaluateGoal;
import static org.peerquery.rewrite.TestGoals.parseGoal;

import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerquery.logic.Goal;
import org.peerquery.logic.Subsumption;
import org.peerquery.model.Row;
import org.peerquery.rewrite.unfold.Workspace;

final class ContainmentTest {
  private final Workspace workspace = new Workspace();

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
      a join                          ~ xy: r(x,y)                    ~ xy: r(x,y) s(y,k)
      a self-join, which drops NULL   ~ x: r(x,k)                     ~ x: r(x,k) r(l,k)
      a filter                        ~ xy: r(x,y)                    ~ xy: r(x,y) y=1..2
      a narrower range                ~ x: r(x,k) k=1..5              ~ x: r(x,k) k=2..3
      a lost column                   ~ xy: r(x,y)                    ~ xy: r(x,k)
      a loop for a path               ~ x: r(x,k) r(k,l)              ~ x: r(x,x)
      an inner join for an outer join ~ xy: r(x,k) ? s(k,y)           ~ xy: r(x,k) s(k,y)
      a lost optional part            ~ xy: r(x,k) ? s(k,y)           ~ xy: r(x,k)
      a lost alternative              ~ xy: r(x,k) ? s(k,y) | r(k,y)  ~ xy: r(x,k) ? r(k,y)
      """)
  void narrowerGoalIsStrictlyContained(String difference, String wider, String narrower) {
    assertThat(workspace.containsGoal(parseGoal(wider), parseGoal(narrower)))
        .as(difference)
        .isTrue();
    assertThat(workspace.containsGoal(parseGoal(narrower), parseGoal(wider)))
        .as(difference)
        .isFalse();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
      xy: r(x,y)           ~ xy: r(y,x)
      xy: r(x,y)           ~ xy: s(x,y)
      x: r(x,k) k=1..3     ~ x: r(x,k) k=2..4
      xy: r(x,k) ? s(k,y)  ~ xy: r(x,k) ? s(x,y)
      """)
  void neitherOfTwoIncomparableGoalsIsContained(String left, String right) {
    assertThat(workspace.containsGoal(parseGoal(left), parseGoal(right))).isFalse();
    assertThat(workspace.containsGoal(parseGoal(right), parseGoal(left))).isFalse();
  }

  @Test
  void containedRandomGoalAddsNoRowToItsContainer() {
    Random random = new Random(1);
    int containedCount = 0;
    for (int round = 0; round < 20_000; round++) {
      String containerText = TestGoals.drawGoal(random);
      String containedText = TestGoals.drawGoal(random);
      Goal container = parseGoal(containerText);
      Goal contained = parseGoal(containedText);
      assertThat(workspace.containsGoal(container, container)).as(containerText).isTrue();
      if (workspace.containsGoal(container, contained)) {
        containedCount++;
        for (int instance = 0; instance < 20; instance++) {
          List<List<Row>> tables = TestGoals.drawTables(random);
          Set<Row> expected = evaluateGoal(container, tables);
          Set<Row> union = new HashSet<>(expected);
          union.addAll(evaluateGoal(contained, tables));
          assertThat(Subsumption.removeSubsumed(union))
              .as("%s contains %s on %s", containerText, containedText, tables)
              .containsExactlyInAnyOrderElementsOf(expected);
        }
      }
    }
    assertThat(containedCount).isGreaterThan(100);
  }
}
