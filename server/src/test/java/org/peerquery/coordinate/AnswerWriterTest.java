package org.peerquery.coordinate;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.peerquery.execute.Answer;
import org.peerquery.execute.QueryExecutor;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.EncodedSubquery;
import org.peerquery.logic.Goal;
import org.peerquery.logic.Output;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.logic.Term;
import org.peerquery.model.Deadline;
import org.peerquery.model.Json;
import org.peerquery.model.MappingPath;
import org.peerquery.model.Query;
import org.peerquery.model.Row;
import org.peerquery.model.UnreachedReason;
import org.peerquery.model.Versions;
import org.peerquery.rewrite.GoalPlan;
import org.peerquery.rewrite.JoinPlan;
import org.peerquery.rewrite.QueryPlan;
import org.peerquery.rewrite.RootGoal;

final class AnswerWriterTest {
  private static final List<String> PEERS =
      IntStream.range(100, 400).mapToObj(index -> "peer" + index).toList();
  private static final RootGoal ROOT =
      new RootGoal(
          "peer100", new Goal(0, 5, new Conjunction(List.of(), List.of(), List.of()), List.of()));
  private static final QueryPlan PLAN =
      new QueryPlan(
          List.of(
              new JoinPlan(
                  5,
                  5,
                  List.of(new JoinPlan.Component(ROOT, List.of(0, 1, 2, 3, 4))),
                  List.of(),
                  IntStream.range(0, 5)
                      .mapToObj(column -> new Output(column, new Term.Variable(column), List.of()))
                      .toList())),
          Map.of(
              ROOT,
              new GoalPlan(
                  PEERS.stream()
                      .map(
                          peer ->
                              new PeerSubquery(
                                  peer,
                                  new EncodedSubquery(new byte[0]),
                                  List.of(
                                      new MappingPath.Step(
                                          MappingPath.Empty.INSTANCE, "from_" + peer, peer))))
                      .toList(),
                  List.of(),
                  List.of(),
                  List.of(),
                  new GoalPlan.Statistics(0, 0))));
  private static final Row ROW =
      new Row(
          new @Nullable Object[] {
            "\"ä\"\n", new BigDecimal("1E-9"), Long.MAX_VALUE, LocalDate.of(800, 1, 2), null
          });

  private final AnswerWriter writer = new AnswerWriter();
  private final Set<String> downPeers = new TreeSet<>();
  private final QueryExecutor executor =
      new QueryExecutor(
          (_, subqueries, _, _) ->
              CompletableFuture.completedFuture(
                  subqueries.stream()
                      .map(
                          subquery ->
                              downPeers.contains(subquery.peer())
                                  ? SubqueryResult.ofFailure(UnreachedReason.UNREACHABLE)
                                  : new SubqueryResult(List.of(ROW), false, null))
                      .toList()));

  @Test
  void cellsAreExact() {
    assertThat(new String(writeAnswer(false), StandardCharsets.UTF_8))
        .contains(
            "\"rows\":[[\"\\\"ä\\\"\\n\",0.000000001,9223372036854775807,\"0800-01-02\",null]]");
  }

  @Test
  void eachPeerIsListedOnceWhicheverAreUnreachedAndGzipDecodesToTheSameBytes() throws IOException {
    for (List<String> down :
        List.of(
            List.<String>of(),
            PEERS.subList(0, 1),
            PEERS.subList(0, 128),
            PEERS.subList(127, 257),
            PEERS.subList(256, 300),
            PEERS,
            List.<String>of())) {
      downPeers.clear();
      downPeers.addAll(down);
      byte[] plain = writeAnswer(false);
      try (GZIPInputStream decoded =
          new GZIPInputStream(new ByteArrayInputStream(writeAnswer(true)))) {
        assertThat(decoded.readAllBytes()).isEqualTo(plain);
      }
      JsonNode answer = Json.MAPPER.readTree(plain);
      assertThat(answer.path("status").asText()).isEqualTo(down.isEmpty() ? "complete" : "partial");
      assertThat(answer.path("unreached").findValuesAsText("peer")).isEqualTo(down);
      assertThat(answer.path("covered").findValuesAsText("peer"))
          .isEqualTo(PEERS.stream().filter(peer -> !downPeers.contains(peer)).toList());
    }
  }

  private byte[] writeAnswer(boolean gzip) {
    Answer answer =
        executor.executeQuery(
            "peer100",
            new Query(List.of(), List.of(), List.of(), OptionalLong.empty(), 0),
            PLAN,
            Deadline.afterMillis(60_000));
    QueryCall call =
        new QueryCall(
            1,
            new QueryRequest(QueryRequest.Kind.QUERY, "peer100", new byte[0], 0, gzip),
            new QueryBody("", List.of(), 1, OptionalLong.empty()));
    return writer.writeAnswer(
        call, new Versions(1, 3), List.of("a", "b", "c", "d", "e"), answer, List.of());
  }
}
