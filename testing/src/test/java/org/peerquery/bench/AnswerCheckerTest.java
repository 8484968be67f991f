package org.peerquery.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.peerquery.generate.AnswerOracle;
import org.peerquery.generate.ExpectedAnswer;
import org.peerquery.generate.Field;
import org.peerquery.generate.GeneratedNetwork;
import org.peerquery.generate.Grouping;
import org.peerquery.generate.LetterQuery;
import org.peerquery.generate.MappingSpec;
import org.peerquery.generate.NetworkSpec;
import org.peerquery.generate.Profile;
import org.peerquery.generate.QueryKind;
import org.peerquery.generate.Workload;
import org.peerquery.model.Json;
import org.peerquery.model.Row;

/** Builds right answers, plants one violation in each, and expects the checker to name it. */
class AnswerCheckerTest {
  private static final int VERSION = 7;
  private static final int NO_PEER = -1;

  private final GeneratedNetwork network =
      new GeneratedNetwork(new NetworkSpec(1, 12, Profile.SIMPLE, 40, 30, 0));
  private final AnswerReader reader = new AnswerReader(Topology.describeNetwork(network));
  private final AnswerOracle oracle = new AnswerOracle(network);
  private final LetterQuery query = new Workload(network, 1).createFullQuery(0, 0);
  private ExpectedAnswer expected = oracle.computeAnswer(query);
  private final int downPeer = expected.derivations().getLast().letterPeer();

  @Test
  void acceptsRightAnswers() throws IOException {
    assertThat(checkAnswer(buildAnswer(NO_PEER))).isEqualTo(Verdict.COMPLETE);
    assertThat(checkAnswer(buildAnswer(downPeer))).isEqualTo(Verdict.PARTIAL);
  }

  @Test
  void partialAnswerFailsUnlessAnOutageExplainsIt() throws IOException {
    assertThat(checkAnswer(buildAnswer((downPeer + 1) % 12)).outcome())
        .isEqualTo(Outcome.UNEXPLAINED_PARTIAL);
  }

  @Test
  void detectsMissingInventedAndRepeatedRows() throws IOException {
    for (int unreachedPeer : List.of(NO_PEER, downPeer)) {
      assertViolation(
          unreachedPeer,
          "missing row",
          answer -> List.of("rows", "sources").forEach(field -> answer.withArray(field).remove(0)));
      assertViolation(
          unreachedPeer,
          "unexpected row",
          answer -> answer.withArray("/rows/0").set(0, "invented"));
      assertViolation(
          unreachedPeer,
          "unexpected row",
          answer ->
              List.of("rows", "sources")
                  .forEach(field -> answer.withArray(field).add(answer.get(field).get(0))));
      assertViolation(unreachedPeer, " row", answer -> answer.withArray("/rows/0").setNull(4));
    }
  }

  @Test
  void detectsWrongVersionStatusCoverageAndSources() throws IOException {
    assertViolation(NO_PEER, "stale version", answer -> answer.put("version", VERSION - 1));
    assertViolation(downPeer, "status contradicts", answer -> answer.put("status", "complete"));
    assertViolation(
        downPeer,
        "missing from coverage",
        answer -> answer.put("status", "complete").putArray("unreached"));
    assertViolation(
        downPeer,
        "more than once",
        answer -> answer.withArray("covered").add(answer.at("/unreached/0")));
    String downPeerName = network.getPeerNames().get(downPeer);
    Consumer<ObjectNode> excludePeer =
        answer -> answer.withArray("excluded").addObject().putArray("peers").add(downPeerName);
    assertViolation(NO_PEER, "more than once", excludePeer);
    assertViolation(
        downPeer,
        "excluded peer can contribute",
        excludePeer.andThen(answer -> answer.put("status", "complete").putArray("unreached")));
    assertViolation(NO_PEER, "wrong sources", answer -> answer.withArray("/sources/0").removeAll());
    assertViolation(NO_PEER, "wrong columns", answer -> answer.withArray("columns").remove(0));
  }

  @Test
  void acceptsAnExtraMemberOnlyIfDeclaredAndExcluded() throws IOException {
    AnswerReader extendedReader =
        new AnswerReader(Topology.describeNetwork(network), List.of("visitor"));
    ObjectNode answer = buildAnswer(NO_PEER);
    answer.withArray("excluded").addObject().putArray("peers").add("visitor");
    byte[] excluding = Json.MAPPER.writeValueAsBytes(answer);
    assertThat(extendedReader.readAnswer(excluding, 0).listingCounts()).containsOnly(1);
    assertThatThrownBy(() -> reader.readAnswer(excluding, 0)).hasMessageContaining("unknown peer");

    answer.withArray("/sources/0").add("visitor");
    assertThatThrownBy(() -> extendedReader.readAnswer(Json.MAPPER.writeValueAsBytes(answer), 0))
        .hasMessageContaining("unknown peer");
  }

  @Test
  void detectsWrongCountsMissingGroupsAndWrongSources() throws IOException {
    for (Grouping grouping : Grouping.values()) {
      expected =
          oracle.computeAnswer(
              new LetterQuery(
                  QueryKind.COUNT, 0, 0, List.of(), query.conditions(), false, null, 0, grouping));
      int countColumn = grouping == Grouping.TOTAL ? 0 : 1;
      for (int unreachedPeer : List.of(NO_PEER, downPeer)) {
        assertThat(checkAnswer(buildAnswer(unreachedPeer)).outcome().isSuccess()).isTrue();
        for (int error :
            List.of(-1, unreachedPeer == NO_PEER ? 1 : expected.derivations().size())) {
          assertViolation(
              unreachedPeer,
              "wrong count",
              answer ->
                  answer
                      .withArray("/rows/0")
                      .set(countColumn, answer.at("/rows/0/" + countColumn).asLong() + error));
        }
        assertViolation(
            unreachedPeer,
            "missing group",
            answer ->
                List.of("rows", "sources").forEach(field -> answer.withArray(field).remove(0)));
        assertViolation(
            unreachedPeer, "wrong sources", answer -> answer.withArray("/sources/0").removeAll());
      }
    }
  }

  @Test
  void checksOrderAndLimit() throws IOException {
    expected =
        oracle.computeAnswer(
            new LetterQuery(
                query.kind(),
                0,
                query.person(),
                query.outputs(),
                query.conditions(),
                false,
                new LetterQuery.Page(Field.DATE, true, 5),
                0));
    for (int unreachedPeer : List.of(NO_PEER, downPeer)) {
      assertThat(checkAnswer(buildAnswer(unreachedPeer)).outcome().isSuccess()).isTrue();
      assertViolation(
          unreachedPeer,
          "out of order",
          answer ->
              List.of("rows", "sources")
                  .forEach(
                      field -> answer.withArray(field).add(answer.withArray(field).remove(0))));
      assertViolation(
          unreachedPeer,
          "missing row",
          answer -> List.of("rows", "sources").forEach(field -> answer.withArray(field).remove(4)));
    }
  }

  @Test
  void rejectsPathsThatDoNotReachTheirPeerAndTruncatedBodies() throws IOException {
    ObjectNode answer = buildAnswer(NO_PEER);
    byte[] body = Json.MAPPER.writeValueAsBytes(answer);
    for (int length = 1; length < body.length; length += 13) {
      byte[] truncated = Arrays.copyOf(body, length);
      assertThatThrownBy(() -> reader.readAnswer(truncated, 0)).isInstanceOf(IOException.class);
    }
    answer.withArray("/covered/11/paths/0").remove(0);
    assertThatThrownBy(() -> checkAnswer(answer)).hasMessageContaining("path");
  }

  @Test
  void rejectsCompactPathsThatDoNotReachTheirPeer() throws IOException {
    ObjectNode answer = buildAnswer(NO_PEER);
    for (JsonNode entry : answer.path("covered")) {
      int number = 0;
      for (JsonNode name : entry.at("/paths/0")) {
        answer.withArray("/path_tree/mappings").add(answer.withArray("/path_tree/names").size());
        answer.withArray("/path_tree/names").add(name);
        number = answer.withArray("/path_tree/parents").add(number).size();
      }
      ((ObjectNode) entry).putArray("paths").add(number);
    }
    assertThat(checkAnswer(answer).outcome().isSuccess()).isTrue();
    for (int number : List.of(0, 1_000_000)) {
      answer.withArray("/covered/11/paths").removeAll().add(number);
      assertThatThrownBy(() -> checkAnswer(answer)).hasMessageContaining("path");
    }
  }

  @Test
  void outageExplainsQueriesUntilTwoSecondsAfterItsEnd() {
    long second = 1_000_000_000;
    OutageLog outages = new OutageLog();
    outages.beginOutage(1, 10 * second);
    assertThat(outages.explainsUnreached(1, 8 * second, 9 * second)).isFalse();
    assertThat(outages.explainsUnreached(1, 9 * second, 11 * second)).isTrue();
    outages.endOutage(1, 20 * second);
    assertThat(outages.explainsUnreached(1, 22 * second, 23 * second)).isTrue();
    assertThat(outages.explainsUnreached(1, 22 * second + 1, 23 * second)).isFalse();
    assertThat(outages.explainsUnreached(2, 15 * second, 16 * second)).isFalse();
  }

  @Test
  void answerForAnUnacknowledgedVersionWaitsForTheEdit() {
    VersionHistory history = new VersionHistory(VERSION);
    history.beginEdit();
    CompletableFuture<Integer> beforeEdit = history.findEditCount(VERSION + 1);
    CompletableFuture<Integer> afterEdit = history.findEditCount(VERSION + 2);
    assertThat(history.findEditCount(VERSION)).isCompletedWithValue(0);
    assertThat(afterEdit).isNotDone();
    history.acknowledgeEdit(VERSION + 2);
    assertThat(beforeEdit.join()).isZero();
    assertThat(afterEdit.join()).isOne();
  }

  private void assertViolation(
      int unreachedPeer, String reason, Consumer<ObjectNode> plantViolation) throws IOException {
    ObjectNode answer = buildAnswer(unreachedPeer);
    plantViolation.accept(answer);
    Verdict verdict = checkAnswer(answer);
    assertThat(verdict.outcome()).isEqualTo(Outcome.WRONG);
    assertThat(verdict.reason()).contains(reason);
  }

  private Verdict checkAnswer(ObjectNode answer) throws IOException {
    return new AnswerChecker(
            reader.readAnswer(Json.MAPPER.writeValueAsBytes(answer), 0),
            expected,
            network.getPeerNames())
        .checkAnswer(VERSION, peer -> peer == downPeer);
  }

  private ObjectNode buildAnswer(int unreachedPeer) {
    ObjectNode answer =
        Json.MAPPER
            .createObjectNode()
            .put("status", unreachedPeer == NO_PEER ? "complete" : "partial")
            .put("version", VERSION);
    expected.query().listColumnNames().forEach(answer.withArray("columns")::add);
    for (Row row : expected.listRows(peer -> peer != unreachedPeer)) {
      answer.withArray("rows").add(Json.MAPPER.valueToTree(row.toList()));
      ArrayNode sources = answer.withArray("sources").addArray();
      expected.derivations().stream()
          .filter(derivation -> derivation.letterPeer() != unreachedPeer)
          .filter(derivation -> derivation.row().equals(row.getPrefix(derivation.row().size())))
          .forEach(derivation -> sources.add(network.getPeerNames().get(derivation.letterPeer())));
    }
    answer.putArray("unreached");
    findPaths()
        .forEach(
            (peer, path) -> {
              ObjectNode entry =
                  answer.withArray(peer == unreachedPeer ? "unreached" : "covered").addObject();
              entry
                  .put("peer", network.getPeerNames().get(peer))
                  .set("paths", Json.MAPPER.valueToTree(List.of(path)));
            });
    return answer;
  }

  private Map<Integer, List<String>> findPaths() {
    Map<Integer, List<String>> paths = new TreeMap<>(Map.of(0, List.of()));
    while (paths.size() < network.getPeerNames().size()) {
      for (MappingSpec mapping : network.getMappings()) {
        if (paths.containsKey(mapping.target())) {
          paths.putIfAbsent(
              mapping.source(),
              Stream.concat(paths.get(mapping.target()).stream(), Stream.of(mapping.name()))
                  .toList());
        }
      }
    }
    return paths;
  }
}
