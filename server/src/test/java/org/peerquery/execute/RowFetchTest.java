package org.peerquery.execute;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.peerquery.execute.FakeNetwork.createComponent;
import static org.peerquery.execute.FakeNetwork.createJoin;
import static org.peerquery.execute.FakeNetwork.createRow;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.peerquery.dispatch.DispatchMode;
import org.peerquery.dispatch.Dispatcher;
import org.peerquery.dispatch.MemoryPool;
import org.peerquery.dispatch.TestNetwork;
import org.peerquery.logic.EncodedSubquery;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.logic.Selection;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.Deadline;
import org.peerquery.model.Row;
import org.peerquery.model.UnreachedReason;
import org.peerquery.rewrite.JoinPlan;
import org.peerquery.rewrite.QueryPlan;
import org.peerquery.rewrite.RootGoal;

@Tag("exclusive")
final class RowFetchTest {
  private static final int MAX_ROW_COUNT = 30_000;

  private final FakeNetwork network = new FakeNetwork();
  private final Map<String, List<Row>> rowsByPeer = new HashMap<>();
  private int suspensionCount;

  @Test
  void queryForWholeTablesReadsOnlyThoseThatFillTheAnswer() {
    addPeers(60, 5_000);
    addPeers(1, 10);
    Answer answer = executeQuery(60_000, () -> {});
    assertThat(answer.rows().size()).isBetween(25_010, MAX_ROW_COUNT);
    assertThat(answer.listCoveredPeers()).hasSize(6).contains("peer60");
    assertThat(answer.unreached().values()).containsOnly(UnreachedReason.ROW_LIMIT);
    assertThat(network.shippedRowCount).isLessThanOrEqualTo(MAX_ROW_COUNT + 10_000);
  }

  @Test
  void rowsAroundEachProbeSizeAreShippedOnce() {
    List.of(0, 255, 256, 257, 4_095, 4_096, 4_097).forEach(rowCount -> addPeers(1, rowCount));
    Answer answer = executeQuery(60_000, () -> {});
    assertThat(answer.isComplete()).isTrue();
    assertThat(answer.rows().size())
        .isEqualTo(3 * (256 + 4_096))
        .isEqualTo(network.shippedRowCount);
  }

  @Test
  void stalledPeerDoesNotCostTheRowsOfALargeOne() {
    addPeers(2, 300);
    network.stalledPeers.add("peer0");
    Answer answer = executeQuery(3_000, () -> {});
    assertThat(answer.unreached()).isEqualTo(Map.of("peer0", UnreachedReason.TIMEOUT));
    assertThat(answer.rows()).hasSize(300);
  }

  @Test
  void waitForAStalledPeerEndsInTimeToMergeTheAcceptedRows() {
    RootGoal root = network.addRoot(1, Map.of("bonn", List.of()));
    Dispatcher repliesOnCancel =
        (_, _, _, deadline, _) -> {
          CompletableFuture<List<SubqueryResult>> reply = new CompletableFuture<>();
          deadline.addCancelListener(() -> reply.complete(List.of(SubqueryResult.EMPTY)));
          return reply;
        };
    addPeers(1, (int) (1_000 * Execution.MERGED_ROWS_PER_MILLI));
    Execution execution = createExecution(repliesOnCancel, root, Deadline.afterMillis(3_000));
    assertThat(
            execution.acceptResult(
                "bonn",
                new SubqueryResult(rowsByPeer.get("peer0"), false, null),
                new SourcedRows()))
        .isNull();
    assertThat(
            execution.awaitFuture(
                execution.dispatchSubqueries(
                    network.getGoalPlan(root).subqueries(), Filters.NONE.createProbe(1))))
        .containsExactly(SubqueryResult.EMPTY);
  }

  @Test
  void stalledPeerAndALargeOneDoNotCostTheRowsOfASmallOne() {
    addPeers(1, 0);
    addPeers(1, 250);
    addPeers(1, (int) (2_000 * Execution.MERGED_ROWS_PER_MILLI));
    assertThat(executeWithStraggler(1, 15_000, _ -> {}).unreached()).containsOnlyKeys("peer0");
    assertThat(suspensionCount).isPositive();
  }

  @Test
  void slowDatabaseErrorIsWaitedForOnlyOnce() {
    addPeers(1, 10);
    network.failures.put("peer0", UnreachedReason.DATABASE_ERROR);
    RootGoal root = network.addRoot(1, rowsByPeer);
    Execution execution =
        createExecution(
            (asker, subqueries, selection, deadline, listener) ->
                network
                    .dispatchSubqueries(asker, subqueries, selection, deadline, listener)
                    .thenApplyAsync(
                        results -> results,
                        CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS)),
            root,
            Deadline.afterMillis(60_000));
    for (int round = 1; round <= 3; round++) {
      assertThat(
              execution.awaitFuture(
                  execution.dispatchSubqueries(
                      network.getGoalPlan(root).subqueries(), Filters.NONE.createProbe(round))))
          .extracting(SubqueryResult::failure)
          .containsExactly(UnreachedReason.DATABASE_ERROR);
    }
    assertThat(network.selections).hasSize(1);
  }

  @Test
  void eventLoopThatIsBusyAtTheDeadlineCostsNoResultThatHasArrived() {
    RootGoal root = network.addRoot(1, Map.of("p0", List.of()));
    Deadline deadline = Deadline.afterMillis(120_000);
    try (TestNetwork peers = new TestNetwork(DispatchMode.DIRECT, 0)) {
      Execution execution = createExecution(peers.getDispatcher(), root, deadline);
      List<PeerSubquery> subqueries =
          List.of(createCommand("p0", "overflow"), createCommand("p1", "hold"));
      var results =
          execution.dispatchSubqueries(
              subqueries,
              Filters.NONE.createProbe(1),
              _ -> {
                peers.getPeer(0).pauseEventLoop();
                deadline.cancel();
              });
      assertThat(execution.awaitFuture(results))
          .extracting(SubqueryResult::failure)
          .containsExactly(UnreachedReason.ROW_LIMIT, UnreachedReason.TIMEOUT);
    }
  }

  private static PeerSubquery createCommand(String peer, String command) {
    return new PeerSubquery(
        peer, new EncodedSubquery(command.getBytes(StandardCharsets.UTF_8)), List.of());
  }

  private Execution createExecution(Dispatcher dispatcher, RootGoal root, Deadline deadline) {
    return createExecution(dispatcher, root, deadline, () -> {});
  }

  private Execution createExecution(
      Dispatcher dispatcher, RootGoal root, Deadline deadline, ExecutionPermit permit) {
    QueryPlan plan =
        network.createPlan(List.of(createJoin(List.of(createComponent(root, 0)), List.of(), 0)));
    return new Execution(
        dispatcher,
        new ReadLog(dispatcher, "asker"),
        "asker",
        Coverage.collectCoverage(plan),
        ExecutionLimits.DEFAULT,
        new MemoryAccount(new MemoryPool(Long.MAX_VALUE), 1),
        permit,
        deadline,
        false);
  }

  @Test
  void queryKeepsItsPermitWhileManyOfItsPeersAreSlow() {
    addPeers(5, 0);
    assertThat(suspendsForSlowPeers(4)).isTrue();
    assertThat(suspendsForSlowPeers(5)).isFalse();
  }

  /** Sends a request to each of {@code slowCount} peers, which reply once all have straggled. */
  private boolean suspendsForSlowPeers(int slowCount) {
    CompletableFuture<List<SubqueryResult>> reply = new CompletableFuture<>();
    List<Boolean> states = new ArrayList<>();
    ExecutionPermit permit =
        new ExecutionPermit() {
          @Override
          public void acquireLargePermit() {}

          @Override
          public void setSuspended(boolean suspends) {
            states.add(suspends);
            if (states.size() > slowCount) {
              reply.complete(List.of(SubqueryResult.EMPTY));
            }
          }
        };
    Dispatcher dispatcher =
        (_, _, _, _, listener) -> {
          listener.handleStragglers();
          return reply;
        };
    Execution execution =
        createExecution(
            dispatcher, network.addRoot(1, rowsByPeer), Deadline.afterMillis(60_000), permit);
    execution.awaitFuture(
        Execution.combineFutures(
            IntStream.range(0, slowCount)
                .mapToObj(
                    index ->
                        execution.sendSubqueries(
                            List.of(createCommand("peer" + index, "echo")),
                            new Selection(List.of(), null, 1),
                            _ -> {}))
                .toList()));
    return states.get(slowCount);
  }

  @Test
  void peerThatStallsAfterItsProbesFreesTheLargePermit() {
    addPeers(1, 5_000);
    executeWithStalledDispatch(1, 2_000, _ -> {}, (_, selection) -> !selection.isProbe());
    assertThat(suspensionCount).isPositive();
  }

  @Test
  void waitForAStalledPeerEndsEarlierForWideRows() {
    addPeers(1, 0);
    rowsByPeer.put(
        "peer1",
        LongStream.range(0, 300 * Execution.MERGED_ROWS_PER_MILLI)
            .mapToObj(id -> createRow(Collections.nCopies(100, id).toArray()))
            .toList());
    List<Long> remainingMillis = new ArrayList<>();
    executeWithStraggler(100, 10_000, remainingMillis::add);
    assertThat(remainingMillis).isNotEmpty().allMatch(millis -> millis > 700);
  }

  /**
   * Lets peer0 stall. {@code cancelListener} gets the query's remaining milliseconds when the wait
   * for it is cancelled.
   */
  private Answer executeWithStraggler(
      int columnCount, long timeoutMillis, LongConsumer cancelListener) {
    network.failures.put("peer0", UnreachedReason.TIMEOUT);
    return executeWithStalledDispatch(
        columnCount, timeoutMillis, cancelListener, (subqueryCount, _) -> subqueryCount != 1);
  }

  private Answer executeWithStalledDispatch(
      int columnCount,
      long timeoutMillis,
      LongConsumer cancelListener,
      BiPredicate<Integer, Selection> isStalled) {
    Deadline queryDeadline = Deadline.afterMillis(timeoutMillis);
    Dispatcher dispatcher =
        (asker, subqueries, selection, deadline, listener) -> {
          List<SubqueryResult> results =
              network.dispatchSubqueries(asker, subqueries, selection, deadline, listener).join();
          if (!isStalled.test(subqueries.size(), selection)) {
            return CompletableFuture.completedFuture(results);
          }
          listener.handleStragglers();
          CompletableFuture<List<SubqueryResult>> reply = new CompletableFuture<>();
          deadline.addCancelListener(
              () -> {
                cancelListener.accept(queryDeadline.getRemainingMillis());
                reply.complete(results);
              });
          return reply.completeOnTimeout(
              results, deadline.getRemainingMillis(), TimeUnit.MILLISECONDS);
        };
    JoinPlan join =
        createJoin(
            List.of(
                createComponent(
                    network.addRoot(columnCount, rowsByPeer),
                    IntStream.range(0, columnCount).boxed().toArray(Integer[]::new))),
            List.of(),
            IntStream.range(0, columnCount).toArray());
    ExecutionPermit permit =
        new ExecutionPermit() {
          @Override
          public void acquireLargePermit() {}

          @Override
          public void suspendLargePermit() {
            suspensionCount++;
          }
        };
    return new QueryExecutor(dispatcher)
        .executeQuery(
            "asker",
            FakeNetwork.createQuery(List.of(), OptionalLong.empty(), 0),
            network.createPlan(List.of(join)),
            queryDeadline,
            permit);
  }

  @Test
  void gateStopsOnlyALargeQueryAndBeforeItsRowsAreShipped() {
    RuntimeException refusal = new IllegalStateException("no permit");
    ExecutionPermit gate =
        () -> {
          throw refusal;
        };
    addPeers(2, 1_000);
    assertThat(executeQuery(60_000, gate).rows().size()).isEqualTo(2_000);
    addPeers(10, 5_000);
    network.shippedRowCount = 0;
    assertThatThrownBy(() -> executeQuery(60_000, gate)).isSameAs(refusal);
    assertThat(network.shippedRowCount).isLessThanOrEqualTo(2_000);
  }

  private void addPeers(int peerCount, int rowCount) {
    for (int count = 0; count < peerCount; count++) {
      long firstId = 1_000_000L * rowsByPeer.size();
      rowsByPeer.put(
          "peer" + rowsByPeer.size(),
          IntStream.range(0, rowCount).mapToObj(index -> createRow(firstId + index)).toList());
    }
  }

  private Answer executeQuery(long timeoutMillis, ExecutionPermit largeQueryGate) {
    RootGoal root = network.addRoot(1, rowsByPeer);
    return new QueryExecutor(network, new ExecutionLimits(MAX_ROW_COUNT, 16, 2_000, 256))
        .executeQuery(
            "asker",
            FakeNetwork.createQuery(List.of(), OptionalLong.empty(), 0),
            network.createPlan(
                List.of(createJoin(List.of(createComponent(root, 0)), List.of(), 0))),
            Deadline.afterMillis(timeoutMillis),
            largeQueryGate);
  }
}
