package org.peerquery.execute;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.peerquery.dispatch.Dispatcher;
import org.peerquery.dispatch.MemoryPool;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.logic.Selection;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.Deadline;
import org.peerquery.rewrite.GoalPlan;
import org.peerquery.rewrite.QueryPlan;
import org.peerquery.rewrite.RootGoal;

final class ReadLogTest implements Dispatcher {
  private int dispatchCount;

  @Test
  void repeatsReadsAfterTheDeadlineOfTheLastRound() {
    FakeNetwork network = new FakeNetwork();
    RootGoal root = network.addRoot(1, Map.of("weimar", List.of()));
    GoalPlan plan = network.getGoalPlan(root);
    try (ReadLog log = new ReadLog(this, "asker");
        MemoryAccount memory = new MemoryAccount(MemoryPool.SHARED, 1)) {
      Execution execution =
          new Execution(
              this,
              log,
              "asker",
              Coverage.collectCoverage(new QueryPlan(List.of(), Map.of(root, plan))),
              ExecutionLimits.DEFAULT,
              memory,
              () -> {},
              Deadline.afterMillis(60_000),
              /* hasSeveralRounds= */ false);
      for (int rowLimit : List.of(1, 2)) {
        execution.awaitFuture(
            execution.dispatchSubqueries(
                plan.subqueries(), new Selection(List.of(), null, rowLimit)));
      }
      assertThat(execution.isExpired()).isTrue();
      assertThat(log.confirmAttempt(execution)).isTrue();
      assertThat(execution.getUnreached()).isEmpty();
      assertThat(dispatchCount).isEqualTo(4);
    }
  }

  /** Each of the two rounds reads another state, and the second ends the peers' time. */
  @Override
  public CompletableFuture<List<SubqueryResult>> dispatchSubqueries(
      String asker,
      List<PeerSubquery> subqueries,
      Selection selection,
      Deadline deadline,
      ProgressListener listener) {
    if (++dispatchCount == 2) {
      deadline.cancel();
    }
    return CompletableFuture.completedFuture(
        List.of(SubqueryResult.EMPTY.withStateId(Math.min(dispatchCount, 3))));
  }
}
