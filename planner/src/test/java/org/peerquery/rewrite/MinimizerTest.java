package org.peerquery.rewrite;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.peerquery.rewrite.TestGoals.evaluateGoal;
import static org.peerquery.rewrite.TestGoals.parseGoal;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerquery.logic.Goal;
import org.peerquery.model.Deadline;
import org.peerquery.model.Layout;
import org.peerquery.model.Row;
import org.peerquery.rewrite.term.WorkMeter;
import org.peerquery.rewrite.unfold.Workspace;
import org.peerquery.sql.TestLayouts;

final class MinimizerTest {
  private static final Layout LAYOUT =
      TestLayouts.parseLayout("r: a integer, b integer", "s: a integer, b integer");

  private final Workspace workspace = new Workspace();

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
      xy: r(x,y) r(k,l)                    ~ t1.a, t1.b FROM r t1
      xy: r(x,y) r(x,k)                    ~ t1.a, t1.b FROM r t1 WHERE t1.a IS NOT NULL
      xy: r(k,x) r(k,y)                    ~ t1.b, t2.b FROM r t1 CROSS JOIN r t2 WHERE t2.a = t1.a
      x: r(x,k) k=1..5 r(x,l) l=2..3       ~ t1.a FROM r t1 WHERE t1.a IS NOT NULL AND t1.b >= 2 AND t1.b <= 3
      xy: r(x,k) ? s(k,y) | s(k,y) r(y,l)  ~ t1.a, t2.b FROM r t1 LEFT JOIN s t2 ON t2.a = t1.b
      xy: r(x,k) ? s(k,y) r(l,k)           ~ t1.a, t2.b FROM r t1 LEFT JOIN s t2 ON t2.a = t1.b
      """)
  void reducesGoalToItsCore(String goal, String expectedSql) {
    assertThat(PlanPrinter.formatGoal(workspace.minimizeGoal(parseGoal(goal)), LAYOUT))
        .isEqualTo("SELECT DISTINCT " + expectedSql);
  }

  @Test
  void expiredDeadlineEndsTheWorkWithoutAResult() {
    Goal goal =
        parseGoal(
            "x: r(x,a) r(a,b) r(b,c) r(c,d) r(d,e) r(e,f) r(f,g) r(g,h) r(h,i) r(i,j) r(j,k) r(k,l) r(l,m) r(m,n)");
    workspace.setDeadline(Deadline.afterMillis(0));

    assertThatThrownBy(() -> workspace.minimizeGoal(goal))
        .isInstanceOf(WorkMeter.DeadlineException.class);
  }

  @Test
  void renamedGoalHasTheSameCore() {
    assertThat(workspace.minimizeGoal(parseGoal("xy: r(x,k) s(k,y) s(k,l)")))
        .isEqualTo(workspace.minimizeGoal(parseGoal("ab: s(c,b) r(a,c)")));
  }

  @Test
  void coreOfRandomGoalHasTheSameRows() {
    Random random = new Random(1);
    int reducedCount = 0;
    for (int round = 0; round < 2_000; round++) {
      String text = TestGoals.drawGoal(random);
      Goal goal = parseGoal(text);
      Goal core = workspace.minimizeGoal(goal);
      reducedCount += core.required().atoms().size() < goal.required().atoms().size() ? 1 : 0;
      for (int instance = 0; instance < 10; instance++) {
        List<List<Row>> tables = TestGoals.drawTables(random);
        assertThat(evaluateGoal(core, tables))
            .as("%s as %s on %s", text, core, tables)
            .isEqualTo(evaluateGoal(goal, tables));
      }
    }
    assertThat(reducedCount).isGreaterThan(100);
  }
}
