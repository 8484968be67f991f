package org.peerquery.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.execute.Answer;
import org.peerquery.execute.ExecutionLimits;
import org.peerquery.logic.Domain;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.logic.Selection;
import org.peerquery.model.Deadline;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.MappingPath;
import org.peerquery.model.Query;
import org.peerquery.model.UnreachedReason;
import org.peerquery.record.RecordBody;
import org.peerquery.reference.CaseFile;
import org.peerquery.rewrite.GoalPlan;
import org.peerquery.rewrite.Planner;
import org.peerquery.rewrite.QueryPlan;

/**
 * In a large network, a subquery's goals are found when a query first needs them. An archive
 * reaches the portal directly with one word of each note, and through a hub with all of them.
 */
final class LazySubqueryTest {
  private static final int WORD_COUNT = 9;
  private static final int IDLE_PEER_COUNT = 32;
  private static final String TAGGED_SQL =
      """
      CREATE TABLE letter (id INTEGER PRIMARY KEY, title TEXT);
      CREATE TABLE tag (letter_id INTEGER REFERENCES letter (id), kind INTEGER, word TEXT);
      """;

  @TempDir Path directory;

  private Planner planner = new Planner();
  private GoalPlan lastPlan;

  @Test
  void subqueryHasTheRowsOfPathsBeyondItsWitness() {
    try (LocalNetwork network = createNetwork()) {
      Answer answer = runQuery(network, 1);

      assertThat(answer.unreached()).isEmpty();
      assertThat(answer.rows()).hasSize(WORD_COUNT);
      assertThat(getArchiveSubquery().getWitnessPath().listSteps())
          .extracting(MappingPath.Step::mapping)
          .containsExactly("archive_to_portal");
      assertThat(getArchiveSubquery().paths()).hasSize(WORD_COUNT);
    }
  }

  @Test
  void screenReadsTheSourcesOfAllPaths() {
    try (LocalNetwork network = createNetwork()) {
      runQuery(network, 1);
      long fingerprint = network.getGraph().getLayout("archive").computeFingerprint();
      List<Selection.Filter> filters =
          List.of(new Selection.Filter(0, Domain.ofPoints(List.of("word"))));
      int lastWordColumn = 1 + WORD_COUNT;

      assertThat(getArchiveSubquery().excludesFilters(fingerprint, filters, (_, _, _) -> true))
          .isTrue();
      assertThat(
              getArchiveSubquery()
                  .excludesFilters(
                      fingerprint, filters, (_, column, _) -> column != lastWordColumn))
          .isFalse();
    }
  }

  @Test
  void limitAfterPlanningMakesThePeerUnreachedAndTheNextPlanListsIt() {
    try (LocalNetwork network = createNetwork()) {
      Answer answer = runQuery(network, 4);

      assertThat(lastPlan.unplanned()).isEmpty();
      assertThat(answer.unreached()).isEqualTo(Map.of("archive", UnreachedReason.REWRITING_LIMIT));

      planQuery(
          network.getGraph(), "portal", parseQuery(network, 4), Deadline.afterMillis(120_000));

      assertThat(lastPlan.unplanned())
          .extracting(GoalPlan.UnplannedPeer::peer)
          .containsExactly("archive");
    }
  }

  @Test
  void projectedPlanReportsALimitAndExcludesNoPeerForIt() {
    planner = Planner.createAlwaysSharing();
    int tagCount = 4;
    try (LocalNetwork network = createNetwork()) {
      MappingGraph graph = network.getGraph();
      planQuery(
          graph,
          "portal",
          parseQuery(network, tagCount, ", l.title"),
          Deadline.afterMillis(120_000));
      assertThat(lastPlan.statistics().rewritingCount()).isZero();

      // The goals past the limit are the only ones that read the last word for the last tag.
      List<Selection.Filter> filters =
          IntStream.range(0, tagCount)
              .mapToObj(column -> new Selection.Filter(column, Domain.ofPoints(List.of("word"))))
              .toList();
      boolean isExcluded =
          getArchiveSubquery()
              .excludesFilters(
                  graph.getLayout("archive").computeFingerprint(),
                  filters,
                  (_, column, _) -> column != 1 + WORD_COUNT);

      assertThat(isExcluded).isFalse();

      var _ = RecordBody.findRecordPlan(getArchiveSubquery());

      assertThat(lastPlan.lateLimitedPeers()).containsExactly("archive");
    }
  }

  private PeerSubquery getArchiveSubquery() {
    return lastPlan.subqueries().getFirst();
  }

  private Answer runQuery(LocalNetwork network, int tagCount) {
    return network.executeQuery(
        "portal", parseQuery(network, tagCount), Map.of(), ExecutionLimits.DEFAULT);
  }

  private static Query parseQuery(LocalNetwork network, int tagCount) {
    return parseQuery(network, tagCount, "");
  }

  /** Through the hub, each further tag multiplies the goals by {@link #WORD_COUNT}. */
  private static Query parseQuery(LocalNetwork network, int tagCount, String otherColumns) {
    return network.parseQuery(
        "portal",
        "SELECT %s FROM letter l %s"
            .formatted(
                joinTexts(tagCount, "t#.word", ", ") + otherColumns,
                joinTexts(tagCount, "JOIN tag t# ON t#.letter_id = l.id AND t#.kind = #", " ")
                    + (otherColumns.isEmpty()
                        ? ""
                        : " WHERE " + joinTexts(tagCount, "t#.word IS NOT NULL", " AND "))),
        List.of());
  }

  private QueryPlan planQuery(MappingGraph graph, String peer, Query query, Deadline deadline) {
    QueryPlan plan = planner.planQuery(graph, peer, query, deadline);
    assertThat(plan.goalPlans()).hasSize(1);
    lastPlan = plan.goalPlans().values().iterator().next();
    return plan;
  }

  private LocalNetwork createNetwork() {
    SortedMap<String, CaseFile.Peer> peers = new TreeMap<>();
    peers.put("portal", createPeer(TAGGED_SQL));
    peers.put("hub", createPeer(TAGGED_SQL));
    peers.put(
        "archive",
        createPeer(
            """
            CREATE TABLE letter (id INTEGER PRIMARY KEY, title TEXT);
            CREATE TABLE note (letter_id INTEGER REFERENCES letter (id), kind INTEGER, %s);
            INSERT INTO letter VALUES (1, 'title');
            INSERT INTO note VALUES (1, 1, %s);
            """
                .formatted(
                    joinTexts(WORD_COUNT, "word# TEXT", ", "),
                    joinTexts(WORD_COUNT, "'word #'", ", "))));
    for (int index = 0; index < IDLE_PEER_COUNT; index++) {
      peers.put("idle" + index, createPeer("CREATE TABLE letter (title TEXT);"));
    }
    SortedMap<String, String> mappings = new TreeMap<>();
    mappings.put("archive_to_portal", formatArchiveMapping("portal", 1));
    mappings.put("archive_to_hub", formatArchiveMapping("hub", WORD_COUNT));
    mappings.put(
        "hub_to_portal",
        """
        INSERT INTO portal.letter SELECT MAKE_KEY('letter', id), title FROM hub.letter;
        INSERT INTO portal.tag SELECT MAKE_KEY('letter', letter_id), kind, word FROM hub.tag;
        """);
    return new LocalNetwork(
        new CaseFile("lazy", null, peers, mappings, List.of()).writeNetwork(directory),
        this::planQuery);
  }

  private static String formatArchiveMapping(String target, int wordCount) {
    return "INSERT INTO %s.letter SELECT MAKE_KEY('letter', id), title FROM ONLY archive.letter;"
            .formatted(target)
        + joinTexts(
            wordCount,
            "INSERT INTO %s.tag SELECT MAKE_KEY('letter', letter_id), kind, word# FROM ONLY archive.note;"
                .formatted(target),
            "\n");
  }

  private static CaseFile.Peer createPeer(String sql) {
    return new CaseFile.Peer(sql, "tables: all\n");
  }

  /** Joins {@code count} copies of {@code template}, with their numbers from 1 for each '#'. */
  private static String joinTexts(int count, String template, String separator) {
    return IntStream.rangeClosed(1, count)
        .mapToObj(number -> template.replace("#", String.valueOf(number)))
        .collect(Collectors.joining(separator));
  }
}
