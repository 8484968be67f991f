package org.peerquery.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.execute.Answer;
import org.peerquery.execute.ExecutionLimits;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.model.Deadline;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.MappingPath;
import org.peerquery.model.Query;
import org.peerquery.reference.CaseFile;
import org.peerquery.rewrite.Planner;
import org.peerquery.rewrite.QueryPlan;

/** An archive's goals run unpruned on its records. Each of its mappings gives the portal a goal. */
final class RecordGoalsTest {
  @TempDir Path directory;

  private PeerSubquery archiveSubquery;

  @Test
  void answerHasOnlyThePathsOfTheMaximalRows() {
    try (LocalNetwork network =
        createNetwork(
            3,
            "INSERT INTO letter VALUES ('both', 'a', 'b', 'b'), ('first', 'a', NULL, NULL),"
                + " ('same', NULL, 'b', 'b'), ('other', NULL, 'b', 'c')",
            Map.of("m1", "c1, c2, NULL", "m2", "NULL, c3, NULL"))) {
      assertThat(listMappings(runQuery(network, "both"))).containsExactly("m1");
      assertThat(listMappings(runQuery(network, "first"))).containsExactly("m1");
      assertThat(listMappings(runQuery(network, "same"))).hasSize(1);
      assertThat(listMappings(runQuery(network, "other"))).containsExactlyInAnyOrder("m1", "m2");
      assertThat(listMappings(runQuery(network, "absent"))).isEmpty();
    }
  }

  @Test
  void goalIsPrunedIfOthersHaveEachOfItsCodes() {
    String codeList = "CASE c1 WHEN '%1$s' THEN '%1$s!' WHEN '%2$s' THEN '%2$s!' END";
    try (LocalNetwork network =
        createNetwork(
            1,
            "INSERT INTO letter VALUES ('coded', 'a'), ('coded', 'c'), ('coded', 'd')",
            Map.of(
                "m1", codeList.formatted("a", "b"),
                "m2", codeList.formatted("b", "c"),
                "m3", codeList.formatted("a", "c"),
                "m4", codeList.formatted("a", "d")))) {
      assertThat(runQuery(network, "coded").rows())
          .extracting(row -> row.get(1))
          .containsExactlyInAnyOrder("a!", "c!", "d!");
      assertThat(archiveSubquery.paths())
          .extracting(path -> ((MappingPath.Step) path).mapping())
          .containsExactlyInAnyOrder("m1", "m2", "m4");
    }
  }

  @Test
  void goalsThatDifferBeyondTheBitsOfASignatureKeepTheirRows() {
    int columnCount = 70;
    String shared = joinTexts(columnCount - 2, "c#");
    try (LocalNetwork network =
        createNetwork(
            columnCount,
            "INSERT INTO letter VALUES ('wide', %s)".formatted(joinTexts(columnCount, "'v#'")),
            Map.of("m1", shared + ", c69, c70", "m2", shared + ", c70, c69"))) {
      assertThat(runQuery(network, "wide").rows())
          .extracting(row -> row.get(columnCount))
          .containsExactlyInAnyOrder("v69", "v70");
    }
  }

  @Test
  void recordKeepsMoreRowsThanAreCompared() {
    int columnCount = 40;
    String nulls = joinTexts(columnCount - 1, "NULL");
    try (LocalNetwork network =
        createNetwork(
            columnCount,
            "INSERT INTO letter VALUES ('many', %s)".formatted(joinTexts(columnCount, "'v#'")),
            IntStream.rangeClosed(1, columnCount)
                .boxed()
                .collect(Collectors.toMap(n -> "m" + n, n -> "c" + n + ", " + nulls)))) {
      Answer answer = runQuery(network, "many");

      assertThat(answer.rows()).hasSize(columnCount);
      assertThat(listMappings(answer)).hasSize(columnCount);
    }
  }

  private List<String> listMappings(Answer answer) {
    return answer.paths().apply(archiveSubquery).stream()
        .flatMap(path -> path.listSteps().stream())
        .map(MappingPath.Step::mapping)
        .toList();
  }

  private static Answer runQuery(LocalNetwork network, String title) {
    Query query =
        network.parseQuery("portal", "SELECT * FROM letter WHERE title = ?", List.of(title));
    return network.executeQuery("portal", query, Map.of(), ExecutionLimits.DEFAULT);
  }

  private QueryPlan planQuery(MappingGraph graph, String peer, Query query, Deadline deadline) {
    QueryPlan plan = new Planner().planQuery(graph, peer, query, deadline);
    archiveSubquery = plan.goalPlans().values().iterator().next().subqueries().getFirst();
    return plan;
  }

  /** {@code cellsByMapping} has what each mapping selects after the title. */
  private LocalNetwork createNetwork(
      int columnCount, String insertSql, Map<String, String> cellsByMapping) {
    String tableSql =
        "CREATE TABLE letter (title TEXT, %s);".formatted(joinTexts(columnCount, "c# TEXT"));
    TreeMap<String, String> mappings = new TreeMap<>();
    cellsByMapping.forEach(
        (name, cells) ->
            mappings.put(
                name,
                "INSERT INTO portal.letter SELECT title, %s FROM archive.letter;"
                    .formatted(cells)));
    Map<String, CaseFile.Peer> peers =
        Map.of(
            "archive", new CaseFile.Peer(tableSql + insertSql, "tables: all\n"),
            "portal", new CaseFile.Peer(tableSql, "tables: all\n"));
    return new LocalNetwork(
        new CaseFile("records", null, new TreeMap<>(peers), mappings, List.of())
            .writeNetwork(directory),
        this::planQuery);
  }

  /** Joins {@code count} copies of {@code template}, with their numbers from 1 for each '#'. */
  private static String joinTexts(int count, String template) {
    return IntStream.rangeClosed(1, count)
        .mapToObj(number -> template.replace("#", String.valueOf(number)))
        .collect(Collectors.joining(", "));
  }
}
