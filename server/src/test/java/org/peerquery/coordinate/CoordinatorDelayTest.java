package org.peerquery.coordinate;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.peerquery.dispatch.Dispatcher;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Manifests;
import org.peerquery.model.NetworkView;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.UnreachedReason;
import org.peerquery.rewrite.SearchScheduler;

/** Runs a query on healthy peers that need half of its timeout. */
final class CoordinatorDelayTest {
  private static final long TIMEOUT_MILLIS = 600_000;
  private static final long REPLY_MILLIS = TIMEOUT_MILLIS / 2;

  private enum Outcome {
    COMPLETE,
    PARTIAL,
    REFUSED
  }

  @Test
  void answerWithoutADelayIsComplete() {
    assertThat(runQuery(0)).isEqualTo(Outcome.COMPLETE);
  }

  @Test
  void delayOfTheCoordinatorListsNoHealthyPeerAsTimeout() {
    assertThat(runQuery(TIMEOUT_MILLIS / 2)).isIn(Outcome.COMPLETE, Outcome.REFUSED);
  }

  @Test
  @ExpectedToFail("a few peers that get too little time look like stalled ones")
  void delayOfTheCoordinatorListsNoSingleHealthyPeerAsTimeout() {
    assertThat(runQuery(TIMEOUT_MILLIS / 2, peer -> peer.equals("weimar") ? REPLY_MILLIS : 0))
        .isIn(Outcome.COMPLETE, Outcome.REFUSED);
  }

  @Test
  void stalledPeerCostsOnlyItsOwnRowsAfterADelay() {
    assertThat(runQuery(TIMEOUT_MILLIS / 2, peer -> peer.equals("weimar") ? Long.MAX_VALUE : 0))
        .isEqualTo(Outcome.PARTIAL);
  }

  @Test
  void stalledPeersGiveAPartialAnswerWithoutADelay() {
    assertThat(runQuery(0, _ -> Long.MAX_VALUE)).isEqualTo(Outcome.PARTIAL);
  }

  private static Outcome runQuery(long delayMillis) {
    return runQuery(delayMillis, _ -> REPLY_MILLIS);
  }

  /** Simulates {@code delayMillis} and the peers' replies without a wait. */
  private static Outcome runQuery(long delayMillis, ToLongFunction<String> replyMillisByPeer) {
    Deadline deadline = Deadline.afterMillis(TIMEOUT_MILLIS - delayMillis);
    Dispatcher dispatcher =
        (_, subqueries, _, round, _) ->
            CompletableFuture.completedFuture(
                subqueries.stream()
                    .map(
                        subquery ->
                            round.getRemainingMillis()
                                    < replyMillisByPeer.applyAsLong(subquery.peer())
                                ? SubqueryResult.ofFailure(UnreachedReason.TIMEOUT)
                                : new SubqueryResult(List.of(), false, null))
                    .toList());
    byte[] body =
        "{\"sql\": \"SELECT title FROM letter\", \"timeout_ms\": %d}"
            .formatted(TIMEOUT_MILLIS)
            .getBytes(StandardCharsets.UTF_8);
    QueryRequest request =
        new QueryRequest(QueryRequest.Kind.QUERY, "bonn", body, System.nanoTime(), false);
    QueryCounters counters = new QueryCounters();
    try {
      new QueryPipeline(dispatcher, counters, _ -> "")
          .runQuery(
              new QueryCall(1, request, QueryBody.parseBody(body)),
              NetworkView.createView(FakeGraphSource.GRAPHS.getLast(), Manifests.EMPTY),
              deadline,
              SearchScheduler.IMMEDIATE,
              () -> {});
    } catch (PeerQueryException e) {
      assertThat(e.getCode()).isEqualTo(ErrorCode.DEADLINE_EXCEEDED);
      return Outcome.REFUSED;
    }
    return counters.getTotals().get("answers_complete") == 1 ? Outcome.COMPLETE : Outcome.PARTIAL;
  }
}
