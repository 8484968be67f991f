package org.peerquery.coordinate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.peerquery.Polling.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.peerquery.dispatch.Dispatcher;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.logic.Selection;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Json;
import org.peerquery.model.Manifests;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Row;
import org.peerquery.model.UnreachedReason;
import org.peerquery.security.Identity;
import org.peerquery.transport.Egress;
import org.peerquery.transport.HttpProxy;
import org.peerquery.transport.Member;
import org.peerquery.transport.Role;
import org.peerquery.transport.StaticAddressBook;
import org.peerquery.transport.TestPeer;
import org.peerquery.transport.TestProxy;

/** Routes queries of the peer bonn over real connections. Each peer replies with its own name. */
final class QueryRouterTest {
  private static final String BODY =
      "{\"sql\": \"SELECT title FROM letter\", \"timeout_ms\": 60000}";

  private final StaticAddressBook addressBook = new StaticAddressBook();
  private final Map<String, Node> nodes = new HashMap<>();
  private Node asker = startNode("bonn");

  @AfterEach
  void stopNodes() {
    nodes.values().forEach(Node::stopNode);
  }

  @Test
  void forwardedQueryEndsByItsDeadlineWhileTheEventLoopIsBlocked() {
    startCoordinators();
    asker.peer.pauseEventLoop();
    CompletableFuture<QueryResponse> response = submitBody(BODY.replace("60000", "200"));
    waitUntil("the query has ended", response::isDone);
    assertFailure(response, ErrorCode.DEADLINE_EXCEEDED);
  }

  @Test
  void peerWithoutCoordinatorsAnswersByItself() throws Exception {
    asker.graphs.latestGraph = null;
    JsonNode answer = requestAnswer(BODY);
    assertThat(answer.path("rows").toString()).isEqualTo("[[\"bonn\"],[\"weimar\"]]");
    assertThat(answer.path("sources").toString()).isEqualTo("[[\"bonn\"],[\"weimar\"]]");
    assertThat(answer.path("covered").toString())
        .isEqualTo(
            "[{\"peer\":\"bonn\",\"paths\":[[]]},{\"peer\":\"weimar\",\"paths\":[[\"weimar_to_bonn\"]]}]");
    assertThat(answer.path("status").asText()).isEqualTo("complete");
  }

  @Test
  void memberWithoutASavedLayoutIsUnavailableUnlessTheQueryNamesAVersion() {
    asker.graphs.latestGraph =
        new MappingGraph(2, new TreeMap<>(), new TreeMap<>(), new TreeMap<>());
    assertFailure(submitBody(BODY), ErrorCode.UNAVAILABLE);
    assertFailure(submitBody(BODY.replace("}", ", \"version\": 2}")), ErrorCode.NOT_FOUND);
  }

  @Test
  void onlyAPeerWithoutCoordinatorsWaitsForTheGraph() throws Exception {
    asker.graphs.confirmation = new CompletableFuture<>();
    CompletableFuture<?> preparation =
        asker.router.prepareLocalPlanning(Deadline.afterMillis(60_000));
    assertThat(preparation).isNotDone();
    startCoordinators();
    assertThat(asker.router.prepareLocalPlanning(Deadline.afterMillis(60_000))).isCompleted();
    asker.graphs.confirmation.complete(2L);
    waitUntil("the graph is compiled", preparation::isDone);
    assertThat(preparation).isCompleted();
  }

  @Test
  void answerFromAStaleGraphIsDiscarded() throws Exception {
    asker.graphs.latestGraph = FakeGraphSource.GRAPHS.getFirst();
    asker.graphs.confirmation = new CompletableFuture<>();
    CompletableFuture<QueryResponse> response = submitBody(BODY);
    waitUntil("the stale graph was used", () -> asker.deadlines.size() == 1);
    asker.graphs.confirmation.complete(2L);
    JsonNode answer = Json.MAPPER.readTree(response.get().body());
    assertThat(answer.path("version").asLong()).isEqualTo(2);
    assertThat(answer.path("rows")).hasSize(2);
  }

  @Test
  void answerFromStaleManifestsIsDiscarded() throws Exception {
    asker.graphs.confirmation = new CompletableFuture<>();
    CompletableFuture<QueryResponse> response = submitBody(BODY);
    waitUntil("the stale manifests were used", () -> asker.deadlines.size() == 1);
    asker.graphs.confirmedManifests = new Manifests(7, Map.of());
    asker.graphs.confirmation.complete(2L);
    assertThat(Json.MAPPER.readTree(response.get().body()).path("data_version").asLong())
        .isEqualTo(7);
    assertThat(asker.pinnedDataVersions).containsExactly(0L, 7L);
  }

  @Test
  void queryForAnEarlierVersionReadsTheCurrentSnapshots() throws Exception {
    asker.graphs.confirmedManifests = new Manifests(7, Map.of());
    JsonNode answer = requestAnswer(BODY.replace("}", ", \"version\": 1}"));
    assertThat(answer.path("version").asLong()).isEqualTo(1);
    assertThat(answer.path("data_version").asLong()).isEqualTo(7);
    assertThat(asker.pinnedDataVersions).containsExactly(7L);
  }

  @Test
  void versionThatIsConfirmedTooLateGivesARefusalInsteadOfTimeouts() {
    asker.graphs.latestGraph = FakeGraphSource.GRAPHS.getFirst();
    asker.graphs.confirmation = new CompletableFuture<>();
    byte[] body = BODY.getBytes(StandardCharsets.UTF_8);
    QueryRequest request =
        new QueryRequest(QueryRequest.Kind.QUERY, "bonn", body, System.nanoTime(), false);
    Deadline deadline = Deadline.afterMillis(1_000);
    var reply =
        asker
            .router
            .getCoordinator()
            .submitQuery(new QueryCall(1, request, QueryBody.parseBody(body)), false, deadline);
    waitUntil("under 400 ms are left", () -> deadline.getRemainingMillis() < 400);
    asker.graphs.confirmation.complete(2L);
    assertThat(reply.handle((_, failure) -> QueryRouter.getErrorCode(failure)).join())
        .isEqualTo(ErrorCode.VERSION_UNCONFIRMED);
  }

  @Test
  void slowUploadIsNotBlamedOnTheVoters() {
    asker.graphs.latestGraph = FakeGraphSource.GRAPHS.getFirst();
    asker.graphs.confirmation = new CompletableFuture<>();
    CompletableFuture<QueryResponse> response =
        submitBody(BODY.replace("60000", "2000"), TimeUnit.MILLISECONDS.toNanos(1_350));
    asker.graphs.confirmation.complete(2L);
    assertFailure(response, ErrorCode.DEADLINE_EXCEEDED);
  }

  @Test
  void clientWhoseQueriesAllMissTheDeadlineIsThrottled() {
    asker.graphs.confirmation = new CompletableFuture<>();
    AtomicBoolean wasThrottled = new AtomicBoolean();
    List<CompletableFuture<ErrorCode>> codes =
        Stream.generate(() -> submitBody(BODY.replace("60000", "3000")))
            .limit(200)
            .map(
                response ->
                    response.handle(
                        (_, failure) -> {
                          // The throttle lasts 500 ms from a miss, which polling could overlook.
                          wasThrottled.compareAndSet(false, asker.router.shedRequest(0));
                          return QueryRouter.getErrorCode(failure);
                        }))
            .toList();
    assertThat(codes.stream().map(CompletableFuture::join))
        .containsOnly(ErrorCode.DEADLINE_EXCEEDED);
    assertThat(wasThrottled).isTrue();
    assertThat(asker.router.shedRequest(1)).isFalse();
    waitUntil("the throttle has ended", () -> !asker.router.shedRequest(0));
  }

  @Test
  void queryThatStartsTooLateGivesARefusalInsteadOfTimeouts() throws Exception {
    asker.failure = UnreachedReason.TIMEOUT;
    assertThat(requestAnswer(BODY).path("unreached").findValuesAsText("reason"))
        .containsExactly("timeout", "timeout");
    assertFailure(
        submitBody(BODY.replace("60000", "2000"), TimeUnit.MILLISECONDS.toNanos(1_350)),
        ErrorCode.DEADLINE_EXCEEDED);
  }

  @ParameterizedTest
  @EnumSource(names = {"TIMEOUT", "REWRITING_LIMIT"})
  void coordinatorThatIsPausedBeyondTheDeadlineGivesARefusalInsteadOfTimeouts(
      UnreachedReason reason) throws Exception {
    asker.failure = reason;
    requestAnswer(BODY);
    byte[] body = BODY.replace("60000", "100").getBytes(StandardCharsets.UTF_8);
    QueryRequest request =
        new QueryRequest(QueryRequest.Kind.QUERY, "bonn", body, System.nanoTime(), false);
    asker.pause = Deadline.afterMillis(1_000);
    var reply =
        asker
            .router
            .getCoordinator()
            .submitQuery(new QueryCall(1, request, QueryBody.parseBody(body)), false, asker.pause);
    assertThatThrownBy(reply::join).hasMessageContaining("too late");
  }

  @Test
  void errorFromAStaleGraphIsDiscarded() throws Exception {
    asker.graphs.latestGraph =
        new MappingGraph(0, new TreeMap<>(), new TreeMap<>(), new TreeMap<>());
    assertThat(requestAnswer(BODY).path("rows")).hasSize(2);
  }

  @Test
  void noQueryIsAnsweredWithoutAQuorum() {
    asker.graphs.confirmation =
        CompletableFuture.failedFuture(
            new PeerQueryException(ErrorCode.VERSION_UNCONFIRMED, "no quorum"));
    assertFailure(submitBody(BODY), ErrorCode.VERSION_UNCONFIRMED);
    assertFailure(
        submitBody(BODY.replace("}", ", \"version\": 1}")), ErrorCode.VERSION_UNCONFIRMED);
  }

  @Test
  void earlierVersionReturnsNoRowOfDepartedMember() throws Exception {
    String body = BODY.replace("}", ", \"version\": 2}");
    assertThat(requestAnswer(body).path("rows")).hasSize(2);
    asker.graphs.latestGraph =
        new MappingGraph(
            3,
            new TreeMap<>(FakeGraphSource.GRAPHS.getLast().layouts().headMap("weimar")),
            new TreeMap<>(),
            new TreeMap<>());
    asker.graphs.confirmation = CompletableFuture.completedFuture(3L);
    JsonNode answer = requestAnswer(body);
    assertThat(answer.path("version").asLong()).isEqualTo(2);
    assertThat(answer.path("rows").toString()).isEqualTo("[[\"bonn\"]]");
    assertThat(answer.path("unreached").findValuesAsText("peer")).containsExactly("weimar");
  }

  @Test
  void queriesStayAtOneCoordinatorAndSurviveTheLossOfAll() throws Exception {
    List<Node> ranked = startCoordinators();
    for (int index = 0; index < 3; index++) {
      requestAnswer(BODY);
    }
    assertThat(ranked.getFirst().deadlines).hasSize(3);
    ranked.getFirst().peer.pauseEventLoop();
    assertThat(requestAnswer(BODY).path("rows")).hasSize(2);
    assertThat(ranked.getLast().deadlines).hasSize(1);
    assertThat(asker.deadlines).isEmpty();
    ranked.getLast().stopNode();
    assertThat(requestAnswer(BODY).path("rows")).hasSize(2);
    assertThat(asker.deadlines).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"0, 2", "70000, 1"})
  void queryIsNotResentAfterEachExitOfItsCoordinator(int paddingLength, int expectedExitCount)
      throws Exception {
    Node standIn = startNode("ulm");
    List<Node> ranked = startCoordinators();
    List<Node> exiting = ranked.subList(0, expectedExitCount);
    exiting.forEach(node -> node.repliesOnlyOnCancel = true);
    CompletableFuture<QueryResponse> response = submitBody(BODY + " ".repeat(paddingLength));
    for (Node node : exiting) {
      waitUntil("the query is dispatched", () -> !node.deadlines.isEmpty());
      node.stopNode();
    }
    assertFailure(response, ErrorCode.UNAVAILABLE);
    assertThat(standIn.deadlines).isEmpty();
    assertThat(requestAnswer(BODY).path("rows")).hasSize(2);
  }

  @Test
  void queryOfASilentCoordinatorHasNoUnknownOutcome() throws Exception {
    List<Node> ranked = startCoordinators();
    requestAnswer(BODY);
    ranked.getFirst().peer.pauseEventLoop();
    assertFailure(submitBody(BODY + " ".repeat(70_000)), ErrorCode.UNAVAILABLE);
  }

  @ParameterizedTest
  @CsvSource({"false, 2", "true, 2", "false, 1", "true, 1"})
  void lostGatewayCostsAQueryOnlyOneAttempt(boolean isPaused, int coordinatorCount)
      throws Exception {
    Node gateway = startNode("trier");
    Node secondGateway = startNode("ulm");
    List<Node> coordinators = startCoordinators();
    for (Node node : coordinators.subList(coordinatorCount, coordinators.size())) {
      addressBook.putMember(node.member);
    }
    try (TestProxy proxy =
        new TestProxy(Set.of(gateway.peer.getPort(), secondGateway.peer.getPort()))) {
      asker.stopNode();
      asker =
          startNode(
              "bonn", new Egress(List.of("trier", "ulm"), HttpProxy.parseUrl(proxy.getUrl())));
      for (Node node : coordinators) {
        asker
            .peer
            .getTransport()
            .verifyConnection(node.member.name(), Deadline.afterMillis(60_000))
            .join();
      }
      if (isPaused) {
        gateway.peer.pauseEventLoop();
      } else {
        proxy.deferCloses();
        gateway.stopNode();
      }
      assertThat(requestAnswer(BODY).path("rows")).hasSize(2);
      assertThat(coordinators.subList(0, coordinatorCount))
          .anyMatch(node -> !node.deadlines.isEmpty());
    }
  }

  @Test
  void askersShareOneStandInAndReplaceIt() throws Exception {
    List<Node> standIns = List.of(startNode("ulm"), startNode("trier"));
    startCoordinators().forEach(Node::stopNode);
    for (Node standIn : standIns) {
      assertThat(requestAnswer(BODY).path("rows")).hasSize(2);
      assertThat(standIn.deadlines).hasSize(1);
      assertThat(asker.deadlines).isEmpty();
      standIn.stopNode();
    }
    assertThat(requestAnswer(BODY).path("rows")).hasSize(2);
    assertThat(asker.deadlines).hasSize(1);
  }

  @Test
  void askerInALargeNetworkWaitsForANewCoordinator() throws Exception {
    startCoordinators().forEach(Node::stopNode);
    addLargeNetwork();
    assertFailure(submitBody(BODY.replace("60000", "4000")), ErrorCode.UNAVAILABLE);
    Node replacement = startNode("kassel");
    replacement.publishAsCoordinator();
    replacement.waitUntilWarm();
    assertThat(requestAnswer(BODY).path("rows")).hasSize(2);
    assertThat(asker.deadlines).isEmpty();
  }

  @Test
  void askerInALargeNetworkOutwaitsAPauseOfAllCoordinators() throws Exception {
    List<Node> coordinators = startCoordinators();
    addLargeNetwork();
    coordinators.forEach(node -> node.peer.pauseEventLoop());
    CompletableFuture<QueryResponse> response = submitBody(BODY);
    waitUntil(
        "both coordinators are suspected",
        () ->
            coordinators.stream()
                .allMatch(node -> asker.peer.getTransport().isSuspected(node.member.name())));
    coordinators.forEach(node -> node.peer.resumeEventLoop());
    assertThat(Json.MAPPER.readTree(response.get().body()).path("rows")).hasSize(2);
  }

  @Test
  void voterOfALargeNetworkStandsInOnlyAfterALastingOutage() throws Exception {
    Node voter = startNode("ulm");
    addressBook.putMember(voter.member.replaceRoles(Set.of(Role.VOTER), Set.of()));
    startCoordinators().forEach(Node::stopNode);
    addLargeNetwork();
    assertFailure(submitBody(BODY.replace("60000", "1000")), ErrorCode.UNAVAILABLE);
    waitUntil(
        "the voter stands in",
        () -> submitBody(BODY).handle((_, failure) -> failure == null).join());
    assertThat(voter.deadlines).hasSize(1);
    assertThat(asker.deadlines).isEmpty();
  }

  @Test
  @ExpectedToFail("the voter first probes the coordinators for 4 s")
  void queryWithAShortTimeoutSurvivesTheLossOfAllCoordinators() throws Exception {
    Node voter = startNode("ulm");
    addressBook.putMember(voter.member.replaceRoles(Set.of(Role.VOTER), Set.of()));
    startCoordinators().forEach(Node::stopNode);
    addLargeNetwork();
    assertThat(requestAnswer(BODY.replace("60000", "1000")).path("rows")).hasSize(2);
  }

  @Test
  void startingCoordinatorIsUsedOnlyIfNoOtherIsReady() throws Exception {
    Node starting = startColdCoordinator("aachen");
    Node ready = startNode("jena");
    ready.publishAsCoordinator();
    ready.waitUntilWarm();
    requestAnswer(BODY);
    assertThat(ready.deadlines).hasSize(1);
    ready.stopNode();
    requestAnswer(BODY);
    assertThat(starting.deadlines).hasSize(1);
    assertThat(asker.deadlines).isEmpty();
  }

  @Test
  void coordinatorThatWasDownGetsOnlyCopiesUntilItAnswersOne() throws Exception {
    List<Node> ranked = startCoordinators();
    Node first = ranked.getFirst();
    requestAnswer(BODY);
    first.peer.pauseEventLoop();
    requestAnswer(BODY);
    requestAnswer(BODY);
    first.repliesOnlyOnCancel = true;
    first.peer.resumeEventLoop();
    waitUntil("it is trusted", () -> !asker.peer.getTransport().isSuspected(first.member.name()));
    assertThat(requestAnswer(BODY).path("rows")).hasSize(2);
    assertThat(ranked.getLast().deadlines).hasSize(3);

    first.repliesOnlyOnCancel = false;
    waitUntil(
        "the first choice serves again",
        () -> {
          int servedCount = ranked.getLast().deadlines.size();
          submitBody(BODY).join();
          return ranked.getLast().deadlines.size() == servedCount;
        });
  }

  @Test
  void warmStandInServesWhileANewCoordinatorStarts() throws Exception {
    Node standIn = startNode("ulm");
    startCoordinators().forEach(Node::stopNode);
    requestAnswer(BODY);
    Node starting = startColdCoordinator("kassel");
    requestAnswer(BODY);
    assertThat(standIn.deadlines).hasSize(2);
    assertThat(starting.deadlines).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"aachen, jena", "jena, aachen"})
  void busyCoordinatorAfterItsWarmUpIsPreferredToAColdOne(String warmName, String coldName) {
    Node cold = startColdCoordinator(coldName);
    Node warm = startNode(warmName);
    warm.publishAsCoordinator();
    warm.waitUntilWarm();
    warm.repliesOnlyOnCancel = true;
    for (int count = 1; count <= 12; count++) {
      var _ = submitBody(BODY);
      int sentCount = count;
      waitUntil("the query runs", () -> warm.deadlines.size() + cold.deadlines.size() == sentCount);
    }
    assertThat(cold.deadlines).isEmpty();
  }

  @Test
  void busyAskerSpillsAndCancellationReachesTheDispatcher() {
    List<Node> ranked = startCoordinators();
    ranked.forEach(node -> node.repliesOnlyOnCancel = true);
    List<CompletableFuture<QueryResponse>> responses =
        new ArrayList<>(Stream.generate(() -> submitBody(BODY)).limit(12).toList());
    // A coordinator that keeps up with these declines none, and the asker spills from the 33rd on.
    while (true) {
      waitUntil(
          "all queries are dispatched",
          () -> ranked.stream().mapToInt(node -> node.deadlines.size()).sum() == responses.size());
      if (responses.size() == 33 || ranked.stream().noneMatch(node -> node.deadlines.isEmpty())) {
        break;
      }
      responses.add(submitBody(BODY));
    }
    assertThat(ranked).allMatch(node -> !node.deadlines.isEmpty());
    responses.forEach(response -> response.cancel(false));
    waitUntil(
        "all dispatches are cancelled",
        () ->
            ranked.stream()
                .flatMap(node -> node.deadlines.stream())
                .allMatch(Deadline::isCancelled));
  }

  @Test
  void coordinatorWithoutAQuorumPassesTheQueryOn() throws Exception {
    List<Node> ranked = startCoordinators();
    ranked.getFirst().graphs.confirmation =
        CompletableFuture.failedFuture(
            new PeerQueryException(ErrorCode.VERSION_UNCONFIRMED, "no quorum"));
    assertThat(requestAnswer(BODY).path("rows")).hasSize(2);
    ranked.getLast().graphs.confirmation = ranked.getFirst().graphs.confirmation;
    assertFailure(submitBody(BODY), ErrorCode.VERSION_UNCONFIRMED);
    assertThat(asker.deadlines).isEmpty();
  }

  @Test
  void localQueryEndsAtItsDeadlineAlthoughAStepDoesNot() {
    asker.graphs.confirmation = new CompletableFuture<>();
    CompletableFuture<QueryResponse> response = submitBody(BODY.replace("60000", "100"));
    waitUntil("the query has ended", response::isDone);
    assertFailure(response, ErrorCode.DEADLINE_EXCEEDED);
  }

  @Test
  void forwardedQueryEndsAtItsDeadlineAlthoughTheCoordinatorNeverReplies() {
    startCoordinators().forEach(node -> node.graphs.confirmation = new CompletableFuture<>());
    CompletableFuture<QueryResponse> response = submitBody(BODY.replace("60000", "100"));
    waitUntil("the query has ended", response::isDone);
    assertFailure(response, ErrorCode.DEADLINE_EXCEEDED);
  }

  @Test
  void transferCountsTowardTheTimeout() {
    asker.repliesOnlyOnCancel = true;
    CompletableFuture<QueryResponse> response = submitBody(BODY, TimeUnit.SECONDS.toNanos(20));
    waitUntil("the query is dispatched", () -> !asker.deadlines.isEmpty());
    assertThat(asker.deadlines).allMatch(deadline -> deadline.getRemainingMillis() < 40_000);
    response.cancel(false);
  }

  @Test
  void shortTimeoutExcludesTheTransfer() {
    asker.graphs.confirmation = new CompletableFuture<>();
    long startNanos = System.nanoTime();
    assertFailure(
        submitBody(BODY.replace("60000", "400"), TimeUnit.MINUTES.toNanos(1)),
        ErrorCode.DEADLINE_EXCEEDED);
    assertThat(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos)).isGreaterThan(200);
  }

  @Test
  void slowTransfersCauseNoShedding() {
    asker.graphs.confirmation = new CompletableFuture<>();
    for (int count = 0; count < 3; count++) {
      assertFailure(submitBody(BODY, TimeUnit.MINUTES.toNanos(1)), ErrorCode.DEADLINE_EXCEEDED);
    }
    List<CompletableFuture<QueryResponse>> responses =
        Stream.generate(() -> submitBody(BODY)).limit(4).toList();
    assertThat(asker.router.shedRequest(0)).isFalse();
    asker.graphs.confirmation.complete(2L);
    assertThat(responses).allMatch(response -> response.join().body().length > 0);
  }

  @Test
  void burstBeyondTheQueryLimitIsAnswered() {
    asker.graphs.confirmation = new CompletableFuture<>();
    List<CompletableFuture<QueryResponse>> responses =
        Stream.generate(() -> submitBody(BODY)).limit(300).toList();
    waitUntil("all queries are dispatched", () -> asker.deadlines.size() == 300);
    asker.graphs.confirmation.complete(2L);
    assertThat(responses).allMatch(response -> response.join().body().length > 0);
  }

  @Test
  void invalidQueryIsNotRerouted() {
    startCoordinators();
    assertFailure(submitBody("{\"sql\": \"SELECT nothing FROM letter\"}"), ErrorCode.INVALID_SQL);
    assertThat(asker.router.getCounters())
        .containsEntry("queries_rerouted", 0L)
        .containsEntry("queries_failed", 1L);
  }

  private JsonNode explainQuery(String json) throws Exception {
    byte[] body = json.getBytes(StandardCharsets.UTF_8);
    return Json.MAPPER.readTree(
        asker
            .router
            .submitRequest(
                new QueryRequest(QueryRequest.Kind.EXPLAIN, "bonn", body, System.nanoTime(), false),
                0)
            .get()
            .body());
  }

  @Test
  void explanationNamesTheMissingIndexOfAPagesSortColumn() throws Exception {
    JsonNode explanation =
        explainQuery("{\"sql\": \"SELECT title, sender FROM letter ORDER BY sender LIMIT 5\"}");
    assertThat(explanation.path("missing_indexes").findValuesAsText("column"))
        .containsExactly("sender", "sender");
  }

  @Test
  void explanationNamesPathsSqlAndMissingIndexes() throws Exception {
    JsonNode explanation =
        explainQuery(
            "{\"sql\": \"SELECT title FROM letter WHERE sender = ?\", \"params\": [\"Goethe\"]}");
    JsonNode subquery = explanation.at("/goals/0/subqueries/1");
    assertThat(subquery.path("paths").toString()).isEqualTo("[[\"weimar_to_bonn\"]]");
    assertThat(subquery.at("/sql/0").asText()).contains("FROM letter");
    assertThat(explanation.path("rewritings_made").asInt()).isEqualTo(2);
    assertThat(explanation.path("missing_indexes").findValuesAsText("column"))
        .containsExactly("sender", "sender");
    assertThat(asker.deadlines).isEmpty();
  }

  private void addLargeNetwork() {
    for (int index = 0; index < 64; index++) {
      addressBook.putMember(
          new Member(
              "member" + index,
              asker.member.address().host(),
              asker.member.address().port(),
              Set.of(),
              ""));
    }
  }

  /** Returns two warm coordinators, the asker's preferred one first. */
  private List<Node> startCoordinators() {
    for (String name : List.of("aachen", "jena")) {
      Node node = startNode(name);
      node.publishAsCoordinator();
      node.waitUntilWarm();
    }
    return new CoordinatorRanking("bonn", System::nanoTime)
        .updateMembers(addressBook).stream()
            .map(name -> Objects.requireNonNull(nodes.get(name)))
            .toList();
  }

  private Node startColdCoordinator(String name) {
    Node node = startNode(name);
    node.graphs.latestGraph = null;
    node.publishAsCoordinator();
    return node;
  }

  private Node startNode(String name) {
    return startNode(name, Egress.DIRECT);
  }

  private Node startNode(String name, Egress egress) {
    Node node = new Node(name, addressBook, egress);
    nodes.put(name, node);
    return node;
  }

  private CompletableFuture<QueryResponse> submitBody(String body) {
    return submitBody(body, 0);
  }

  private CompletableFuture<QueryResponse> submitBody(String body, long transferNanos) {
    return asker.router.submitRequest(
        new QueryRequest(
            QueryRequest.Kind.QUERY,
            "bonn",
            body.getBytes(StandardCharsets.UTF_8),
            System.nanoTime(),
            false),
        transferNanos);
  }

  private JsonNode requestAnswer(String body) throws Exception {
    return Json.MAPPER.readTree(submitBody(body).get().body());
  }

  private static void assertFailure(CompletableFuture<QueryResponse> response, ErrorCode expected) {
    assertThatThrownBy(response::join).extracting(QueryRouter::getErrorCode).isEqualTo(expected);
  }

  private static final class Node implements Dispatcher {
    final FakeGraphSource graphs = new FakeGraphSource();
    final List<Deadline> deadlines = new CopyOnWriteArrayList<>();
    final List<Long> pinnedDataVersions = new CopyOnWriteArrayList<>();
    final StaticAddressBook addressBook;
    final TestPeer peer;
    final QueryRouter router;
    final Member member;
    volatile boolean repliesOnlyOnCancel;
    volatile UnreachedReason failure;
    volatile Deadline pause = Deadline.afterMillis(0);
    private boolean stopped;

    Node(String name, StaticAddressBook addressBook, Egress egress) {
      this.addressBook = addressBook;
      peer = new TestPeer(Identity.generateIdentity(name), addressBook, egress);
      router = QueryRouter.startRouter(peer.getTransport(), addressBook, graphs, this);
      member = peer.bindPort(0);
      addressBook.putMember(member);
    }

    void publishAsCoordinator() {
      addressBook.putMember(
          new Member(
              member.name(),
              member.address().host(),
              member.address().port(),
              Set.of(Role.COORDINATOR),
              member.fingerprint()));
    }

    void waitUntilWarm() {
      router.getCoordinator().startWarmUp().getFirstRun().join();
    }

    void stopNode() {
      if (!stopped) {
        stopped = true;
        peer.close();
        router.close();
      }
    }

    @Override
    public Dispatcher pinManifests(Manifests manifests) {
      pinnedDataVersions.add(manifests.dataVersion());
      return this;
    }

    @Override
    public CompletableFuture<List<SubqueryResult>> dispatchSubqueries(
        String asker,
        List<PeerSubquery> subqueries,
        Selection selection,
        Deadline deadline,
        ProgressListener listener) {
      deadlines.add(deadline);
      waitUntil("the pause has ended", pause::isExpired);
      List<SubqueryResult> results =
          subqueries.stream()
              .map(
                  subquery ->
                      new SubqueryResult(
                          List.of(new Row(new Object[] {subquery.peer()})), false, failure))
              .toList();
      CompletableFuture<List<SubqueryResult>> reply = new CompletableFuture<>();
      deadline.addCancelListener(() -> reply.complete(results));
      return repliesOnlyOnCancel ? reply : CompletableFuture.completedFuture(results);
    }
  }
}
