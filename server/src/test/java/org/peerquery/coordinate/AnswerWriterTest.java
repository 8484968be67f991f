package org.peerquery.coordinate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.peerquery.coordinate.coverage.CoverageForm.COMPACT;
import static org.peerquery.coordinate.coverage.CoverageForm.FULL;
import static org.peerquery.coordinate.coverage.CoverageForm.REFERENCE;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.peerquery.coordinate.coverage.CoverageForm;
import org.peerquery.coordinate.coverage.CoverageReference;
import org.peerquery.coordinate.coverage.CoverageStore;
import org.peerquery.coordinate.coverage.NameTable;
import org.peerquery.dispatch.MemoryPool;
import org.peerquery.dispatch.MemoryReservation;
import org.peerquery.execute.Answer;
import org.peerquery.execute.Coverage;
import org.peerquery.execute.RootUse;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.EncodedSubquery;
import org.peerquery.logic.Goal;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.model.BrokenMapping;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Json;
import org.peerquery.model.Layout;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.MappingPath;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Query;
import org.peerquery.model.Row;
import org.peerquery.model.UnreachedReason;
import org.peerquery.proto.ServiceProto.QueryReply;
import org.peerquery.rewrite.Exclusion;
import org.peerquery.rewrite.GoalPlan;
import org.peerquery.rewrite.JoinPlan;
import org.peerquery.rewrite.QueryPlan;
import org.peerquery.rewrite.RootGoal;
import org.peerquery.wire.Messages;

/** Follows answers from the coordinator's writer, through the message, to the HTTP body. */
final class AnswerWriterTest {
  private static final String ASKER = "peer0";
  private static final Row ROW =
      new Row(
          new @Nullable Object[] {
            "\"ä\"\n", new BigDecimal("1E-9"), Long.MAX_VALUE, LocalDate.of(800, 1, 2), null
          });

  private final Random random = new Random(1);
  private final AnswerWriter answerWriter = new AnswerWriter(_ -> "");
  private final ResponseWriter responseWriter = new ResponseWriter();

  @AfterEach
  void closeWriter() {
    responseWriter.close();
  }

  @Test
  void cellsAreExact() {
    Scenario scenario = new Scenario(1, 0);
    assertThat(new String(scenario.writeBody(FULL, false), StandardCharsets.UTF_8))
        .contains(
            "\"rows\":[[\"\\\"ä\\\"\\n\",0.000000001,9223372036854775807,\"0800-01-02\",null]]");
  }

  @Test
  void bothFormsListAllPathsOfSourcesAndOneOfOtherPeers() throws IOException {
    for (int round = 0; round < 200; round++) {
      Scenario scenario = new Scenario(1 + random.nextInt(40), random.nextInt(200));
      for (CoverageForm form : List.of(FULL, COMPACT)) {
        // The second answer reuses the tree of the first, and must not list its sources' paths.
        scenario.sources.removeIf(_ -> random.nextInt(4) == 0);
        JsonNode answer = Json.MAPPER.readTree(scenario.writeBody(form, false));
        Map<String, Set<List<String>>> pathsByPeer = new HashMap<>();
        for (String field : List.of("covered", "unreached")) {
          for (JsonNode entry : answer.path(field)) {
            String peer = entry.path("peer").asText();
            List<List<String>> paths =
                entry.path("paths").valueStream().map(path -> readPath(answer, path)).toList();
            assertThat(paths).doesNotHaveDuplicates();
            assertThat(pathsByPeer.put(peer, Set.copyOf(paths))).isNull();
            assertThat(scenario.unreached.containsKey(peer)).isEqualTo(field.equals("unreached"));
          }
        }
        assertThat(pathsByPeer).isEqualTo(scenario.listExpectedPaths());
        assertThat(answer.path("unreached").findValuesAsText("reason"))
            .isEqualTo(
                scenario.unreached.values().stream().map(UnreachedReason::getWireName).toList());
        assertThat(answer.has("path_tree")).isEqualTo(form == COMPACT);
      }
    }
  }

  @Test
  void referenceHasTheCountsAndYieldsTheListsOfEitherForm() throws IOException {
    for (int round = 0; round < 100; round++) {
      Scenario scenario = new Scenario(1 + random.nextInt(40), random.nextInt(200));
      QueryResponse response = scenario.writeResponse(REFERENCE, false);
      CoverageReference reference = Objects.requireNonNull(response.reference());
      ObjectNode expected = (ObjectNode) Json.MAPPER.readTree(scenario.writeBody(FULL, false));
      expected
          .put("coverage_id", reference.getId())
          .put("covered_count", expected.remove("covered").size())
          .put(
              "excluded_count", scenario.excludedPeers.size() * expected.remove("excluded").size());
      assertThat(Json.MAPPER.readTree(response.body())).isEqualTo(expected);
      for (CoverageForm form : List.of(FULL, COMPACT)) {
        ObjectNode answer = (ObjectNode) Json.MAPPER.readTree(scenario.writeBody(form, false));
        assertThat(
                Json.MAPPER.readTree(ResponseWriter.writeCoverage(reference, form, false).body()))
            .isEqualTo(answer.retain("covered", "unreached", "excluded", "path_tree"));
      }
    }
  }

  @Test
  void referenceIsKeptForItsClientUntilItExpiresOrIsEvicted() {
    AtomicLong nowNanos = new AtomicLong();
    CoverageStore store = new CoverageStore(1 << 20, nowNanos::get);
    CoverageReference reference =
        Objects.requireNonNull(new Scenario(9, 9).writeResponse(REFERENCE, false).reference());
    String id = reference.getId();
    store.addReference(0, reference);
    store.addReference(1, reference);
    assertThat(store.getReference(0, id)).isSameAs(reference);
    assertThatThrownBy(() -> store.getReference(2, id))
        .hasMessageContaining("another peer or token");
    for (int clientId = 2; clientId <= 3_000; clientId++) {
      store.addReference(clientId, reference);
    }
    assertThatThrownBy(() -> store.getReference(0, id)).hasMessageContaining("expired");
    nowNanos.set(TimeUnit.MINUTES.toNanos(10));
    assertThat(store.getReference(2_999, id)).isSameAs(reference);
    nowNanos.incrementAndGet();
    assertThatThrownBy(() -> store.getReference(2_999, id)).hasMessageContaining("expired");
  }

  @Test
  void gzipDecodesToTheSameBytesWhateverTheSize() throws IOException {
    for (int stepCount : List.of(3, 10_000)) {
      Scenario scenario = new Scenario(100, stepCount);
      try (GZIPInputStream decoded =
          new GZIPInputStream(new ByteArrayInputStream(scenario.writeBody(FULL, true)))) {
        assertThat(decoded.readAllBytes()).isEqualTo(scenario.writeBody(FULL, false));
      }
    }
  }

  @Test
  void namesCrossOnlyWhenTheyChange() {
    Scenario first = new Scenario(100, 300);
    assertThat(first.sendReply().getCoverage().getNames()).isNotEmpty();
    first.writeBody(FULL, false);
    assertThat(first.sendReply().getCoverage().getNames()).isEmpty();
    first.graph =
        new MappingGraph(2, first.graph.layouts(), new TreeMap<>(), first.graph.brokenMappings());
    assertThat(first.sendReply().getCoverage().getNames()).isEmpty();
    assertThat(new Scenario(100, 300).sendReply().getCoverage().getNames()).isNotEmpty();
  }

  @Test
  void damagedTreeIsRefusedOrGivesValidJson() throws IOException {
    Scenario scenario = new Scenario(10, 40);
    QueryReply reply = scenario.sendReply();
    int refusedCount = 0;
    for (int round = 0; round < 300; round++) {
      var damaged = reply.getCoverage().toBuilder();
      damaged.setNodes(random.nextInt(damaged.getNodesCount()), random.nextInt(-8, 64));
      try {
        QueryResponse response =
            responseWriter
                .writeResponse(
                    createCall(FULL, false),
                    reply.toBuilder().setCoverage(damaged).build(),
                    NameTable.EMPTY)
                .join();
        assertThat(Json.MAPPER.readTree(response.body()).has("covered")).isTrue();
      } catch (PeerQueryException e) {
        assertThat(e.getCode()).isEqualTo(ErrorCode.MALFORMED_MESSAGE);
        refusedCount++;
      }
    }
    assertThat(refusedCount).isPositive();
  }

  @Test
  void largeAnswersAreRefusedWhileOthersHoldTheMemoryAndSmallOnesAreNot() {
    Scenario scenario = new Scenario(1, 0);
    JsonFragment large = json -> json.writeString("x".repeat(2 << 20));
    QueryReply reply = QueryReply.newBuilder().setJson(JsonFragment.renderFragment(large)).build();
    long usedBytes = MemoryPool.SHARED.getUsedBytes();
    try (MemoryReservation others = new MemoryReservation(MemoryPool.SHARED)) {
      others.addBytes(MemoryPool.SHARED.getBulkLimit());
      assertThatThrownBy(() -> JsonFragment.renderFragment(large))
          .hasMessageContaining("retry later");
      assertThatThrownBy(
              () ->
                  responseWriter
                      .writeResponse(createCall(FULL, true), reply, NameTable.EMPTY)
                      .join())
          .hasMessageContaining("retry later");
      assertThat(scenario.writeBody(FULL, true)).isNotEmpty();
    }
    assertThat(
            responseWriter
                .writeResponse(createCall(FULL, true), reply, NameTable.EMPTY)
                .join()
                .gzipped())
        .isTrue();
    assertThat(MemoryPool.SHARED.getUsedBytes()).isLessThanOrEqualTo(usedBytes);
  }

  @Test
  void pathsBeyondTheLimitAreRefusedUnlessCompact() {
    Scenario scenario = new Scenario(1, 0);
    QueryReply reply = scenario.sendReply();
    // A chain of 20,000 listed paths through the one peer's first mapping: 3 GB of text.
    var coverage = reply.getCoverage().toBuilder().clearNodes();
    for (int node = 0; node < 20_000; node++) {
      coverage.addNodes(7);
    }
    QueryReply chain = reply.toBuilder().setCoverage(coverage.addNodes(5)).build();
    assertThatThrownBy(
            () ->
                responseWriter
                    .writeResponse(createCall(FULL, false), chain, NameTable.EMPTY)
                    .join())
        .hasMessageContaining("set the field coverage");
    assertThat(
            responseWriter
                .writeResponse(createCall(COMPACT, false), chain, NameTable.EMPTY)
                .join()
                .body())
        .hasSizeLessThan(300_000);
  }

  private static List<String> readPath(JsonNode answer, JsonNode path) {
    if (path.isArray()) {
      return path.valueStream().map(JsonNode::asText).toList();
    }
    JsonNode tree = answer.path("path_tree");
    List<String> names = new ArrayList<>();
    for (int number = path.asInt();
        number > 0;
        number = tree.path("parents").get(number - 1).asInt()) {
      names.addFirst(
          tree.path("names").get(tree.path("mappings").get(number - 1).asInt()).asText());
    }
    return names;
  }

  private static QueryCall createCall(CoverageForm form, boolean gzip) {
    return new QueryCall(
        1,
        new QueryRequest(QueryRequest.Kind.QUERY, ASKER, new byte[0], 0, gzip),
        new QueryBody("", List.of(), 1, OptionalLong.empty(), form));
  }

  private static JoinPlan createJoin(RootGoal root) {
    return new JoinPlan(
        0, 0, List.of(new JoinPlan.Component(root, List.of())), List.of(), List.of());
  }

  /** A random graph, and a plan with two root goals of which one has a derivation. */
  private final class Scenario {
    final Map<String, List<BrokenMapping>> mappingsByTarget = new HashMap<>();
    final SortedMap<String, UnreachedReason> unreached = new TreeMap<>();
    final List<String> sources = new ArrayList<>();
    final List<String> excludedPeers = Collections.nCopies(random.nextInt(1, 900), "excluded");
    final QueryPlan plan;
    MappingGraph graph;

    Scenario(int peerCount, int stepCount) {
      SortedMap<String, Layout> layouts = new TreeMap<>();
      SortedMap<String, BrokenMapping> mappings = new TreeMap<>();
      for (int index = 0; index < peerCount; index++) {
        String target = "peer" + index;
        layouts.put(target, new Layout(List.of()));
        for (int count = random.nextInt(index == 0 ? 40 : 4); count >= 0; count--) {
          var mapping =
              new BrokenMapping(
                  "mapping_" + mappings.size(), "peer" + random.nextInt(peerCount), target, "");
          mappings.put(mapping.name(), mapping);
          mappingsByTarget.computeIfAbsent(target, _ -> new ArrayList<>()).add(mapping);
        }
      }
      graph = new MappingGraph(1, layouts, new TreeMap<>(), mappings);
      MappingPath.Step prefix = extendPath(MappingPath.Empty.INSTANCE, ASKER);
      List<RootGoal> roots =
          List.of(createRoot(ASKER, 0), createRoot(ASKER, 1), createRoot(prefix.peer(), 2));
      var derivation = new GoalPlan.Derivation(prefix, createJoin(roots.get(2)));
      List<Exclusion> exclusions =
          Collections.nCopies(
              random.nextInt(3),
              new Exclusion(Exclusion.Reason.NO_PATH, null, ",\"excluded\":[", excludedPeers));
      plan =
          new QueryPlan(
              List.of(createJoin(roots.get(0)), createJoin(roots.get(1))),
              Map.of(
                  roots.get(0), createGoalPlan(ASKER, stepCount, List.of(derivation)),
                  roots.get(1), createGoalPlan(ASKER, stepCount, List.of()),
                  roots.get(2), createGoalPlan(prefix.peer(), stepCount, List.of())),
              () -> exclusions,
              null);
      List<UnreachedReason> reasons = List.of(UnreachedReason.values());
      double unreachedShare = random.nextInt(3) / 2.0;
      for (String peer : Coverage.collectCoverage(plan).getPeers()) {
        if (random.nextBoolean()) {
          sources.add(peer);
        }
        if (random.nextDouble() < unreachedShare) {
          unreached.put(peer, reasons.get(random.nextInt(reasons.size())));
        }
      }
    }

    Map<String, Set<List<String>>> listExpectedPaths() {
      Map<String, Set<List<String>>> pathsByPeer = new HashMap<>();
      Set<String> witnessedPeers = new HashSet<>();
      for (RootUse use : RootUse.listUses(plan)) {
        List<MappingPath> paths = new ArrayList<>();
        for (PeerSubquery subquery : use.plan().subqueries()) {
          if (sources.contains(subquery.peer())) {
            paths.addAll(subquery.paths());
          }
          if (witnessedPeers.add(subquery.peer())) {
            paths.add(subquery.getWitnessPath());
          }
        }
        use.plan().unplanned().forEach(peer -> paths.add(peer.path()));
        for (MappingPath path : use.prefixPaths(paths)) {
          pathsByPeer
              .computeIfAbsent(findEnd(path, ASKER), _ -> new HashSet<>())
              .add(path.listSteps().stream().map(MappingPath.Step::mapping).toList());
        }
      }
      return pathsByPeer;
    }

    QueryReply sendReply() {
      QueryCall call = createCall(FULL, false);
      Answer answer =
          new Answer(
              List.of(ROW),
              List.of(sources),
              PeerSubquery::paths,
              false,
              Coverage.collectCoverage(plan),
              unreached,
              List.of(),
              /* hasAssembledSubquery= */ false);
      QueryReply reply =
          answerWriter.writeAnswer(
              call,
              graph,
              0,
              new Query(
                  List.of("a", "b", "c", "d", "e"), List.of(), List.of(), OptionalLong.empty(), 0),
              plan,
              answer,
              List.of(),
              null);
      return Messages.parseMessage(
          QueryReply.parser(),
          new ForwardedQuery(call, false, responseWriter.getNames().getId()).encodeReply(reply));
    }

    byte[] writeBody(CoverageForm form, boolean gzip) {
      return writeResponse(form, gzip).body();
    }

    QueryResponse writeResponse(CoverageForm form, boolean gzip) {
      return responseWriter
          .writeResponse(createCall(form, gzip), sendReply(), responseWriter.getNames())
          .join();
    }

    private GoalPlan createGoalPlan(
        String start, int stepCount, List<GoalPlan.Derivation> derivations) {
      List<MappingPath> paths = new ArrayList<>(List.of(MappingPath.Empty.INSTANCE));
      for (int index = 0; index < stepCount; index++) {
        paths.add(extendPath(paths.get(random.nextInt(paths.size())), start));
      }
      SortedMap<String, List<MappingPath>> pathsByPeer = new TreeMap<>();
      List<GoalPlan.UnplannedPeer> unplanned = new ArrayList<>();
      for (MappingPath path : paths) {
        int choice = random.nextInt(10);
        if (choice == 0) {
          unplanned.add(
              new GoalPlan.UnplannedPeer(
                  findEnd(path, start), path, UnreachedReason.REWRITING_LIMIT));
        } else if (choice < 7) {
          pathsByPeer.computeIfAbsent(findEnd(path, start), _ -> new ArrayList<>()).add(path);
        }
      }
      List<PeerSubquery> subqueries = new ArrayList<>();
      pathsByPeer.forEach(
          (peer, listed) ->
              subqueries.add(new PeerSubquery(peer, new EncodedSubquery(new byte[0]), listed)));
      return new GoalPlan(
          subqueries, derivations, unplanned, List.of(), new GoalPlan.Statistics(0, 0));
    }

    private MappingPath.Step extendPath(MappingPath path, String start) {
      List<BrokenMapping> mappings = mappingsByTarget.get(findEnd(path, start));
      BrokenMapping mapping = mappings.get(random.nextInt(mappings.size()));
      return new MappingPath.Step(path, mapping.name(), mapping.source());
    }

    private static String findEnd(MappingPath path, String start) {
      return path instanceof MappingPath.Step step ? step.peer() : start;
    }

    private static RootGoal createRoot(String peer, int columnCount) {
      return new RootGoal(
          peer,
          new Goal(0, columnCount, new Conjunction(List.of(), List.of(), List.of()), List.of()));
    }
  }
}
