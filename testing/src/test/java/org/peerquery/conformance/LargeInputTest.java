package org.peerquery.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.peerquery.execute.Answer;
import org.peerquery.execute.ExecutionLimits;
import org.peerquery.execute.ExportPage;
import org.peerquery.execute.ExportRequest;
import org.peerquery.execute.QueryExecutor;
import org.peerquery.model.Deadline;
import org.peerquery.model.Manifests;
import org.peerquery.model.NetworkView;
import org.peerquery.model.Query;
import org.peerquery.reference.CaseFile;
import org.peerquery.rewrite.Planner;
import org.peerquery.storage.scheduler.DatabaseEvaluator;

/** Queries with a small answer whose input exceeds a limit on rows or bytes. */
final class LargeInputTest {
  private static final ExecutionLimits SMALL_LIMITS = new ExecutionLimits(20, 16, 2_000, 2);

  @TempDir Path directory;

  @Test
  @ExpectedToFail("a member's result includes each text that a filter has matched")
  void searchInLongTextsReturnsAShortColumn() {
    String select = "SELECT i AS shelfmark, 'weimar ' || hex(zeroblob(28000)) AS transcript";
    try (LocalNetwork network =
        createNetwork(directory, "shelfmark TEXT, transcript TEXT", select, 1000, "")) {
      Answer answer =
          executeQuery(
              network,
              "SELECT shelfmark FROM letter WHERE MATCH(transcript, 'weimar')",
              ExecutionLimits.DEFAULT);
      assertThat(answer.unreached()).isEmpty();
      assertThat(answer.rows()).hasSize(1000);
    }
  }

  @Test
  @ExpectedToFail(
      "a member sends all candidates of a ranked search, since pages have no score order")
  void rankedSearchForAFrequentWordReadsOnePage() {
    try (LocalNetwork network =
        createNetwork(directory, "title TEXT", "SELECT 'Sophie ' || i", 300, "")) {
      Answer answer =
          executeQuery(
              network,
              "SELECT title FROM letter WHERE SEARCH(title, 'sophie') ORDER BY RELEVANCE LIMIT 5",
              SMALL_LIMITS);
      assertThat(answer.unreached()).isEmpty();
      assertThat(answer.rows()).hasSize(5);
    }
  }

  @Test
  @ExpectedToFail("an export pages holder, and joins all letters of each holder at once")
  void exportPageOfAJoinStaysBelowTheRowLimit() {
    try (LocalNetwork network =
            createNetwork(
                directory, "title TEXT, isil TEXT", "SELECT 'Letter ' || i, 'DE-27'", 300, "");
        DatabaseEvaluator evaluator =
            new DatabaseEvaluator(network.getData().catalogs().get("a"))) {
      Query query =
          network.parseQuery(
              "a",
              "SELECT l.title, h.name FROM holder h JOIN letter l ON h.isil = l.isil",
              List.of());
      Deadline deadline = Deadline.afterMillis(120_000);
      Answer answer =
          new QueryExecutor(new LocalDispatcher(Map.of("a", evaluator)), SMALL_LIMITS)
              .executeQuery(
                  new NetworkView(network.getGraph(), Manifests.EMPTY, Map.of()),
                  "a",
                  query,
                  new Planner().planQuery(network.getGraph(), "a", query, deadline),
                  ExportPage.planPage(query, new ExportRequest(10, null, null)),
                  deadline,
                  () -> {});
      assertThat(answer.unreached()).isEmpty();
      assertThat(answer.rows()).isNotEmpty();
    }
  }

  /** The limit is a share of the heap, so the count runs in a child process with a small one. */
  @Test
  @ExpectedToFail("RecordCounter keeps the id of each record in memory")
  void countsMoreRecordsThanTheHeapHasIdsFor() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx64m",
                "-cp",
                System.getProperty("java.class.path"),
                LargeInputTest.class.getName(),
                directory.toString())
            .redirectErrorStream(true)
            .start();
    List<String> lines = process.inputReader().lines().toList();
    assertThat(process.waitFor()).as("%s", lines).isZero();
    assertThat(lines).contains("rows=[[300000]] unreached={}");
  }

  /**
   * Prints the count of 300,000 records of two rows each, in the directory {@code arguments[0]}.
   */
  public static void main(String[] arguments) {
    try (LocalNetwork network =
        createNetwork(
            Path.of(arguments[0]),
            "shelfmark TEXT, page INTEGER",
            "SELECT 'Ms ' || ((i + 1) / 2), i % 2",
            600_000,
            "records: {letter: shelfmark}")) {
      Answer answer = executeQuery(network, "SELECT COUNT(*) FROM letter", ExecutionLimits.DEFAULT);
      System.out.println("rows=" + answer.rows() + " unreached=" + answer.unreached());
    }
  }

  /**
   * Fills the table {@code letter} from {@code select}, with {@code i} from 1 to {@code rowCount}.
   */
  private static LocalNetwork createNetwork(
      Path directory, String columns, String select, int rowCount, String settings) {
    String sql =
        """
        CREATE TABLE letter (%s);
        CREATE TABLE holder (isil TEXT, name TEXT);
        INSERT INTO holder VALUES ('DE-27', 'Jena');
        WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < %d)
        INSERT INTO letter %s FROM n;
        """
            .formatted(columns, rowCount, select);
    CaseFile.Peer peer = new CaseFile.Peer(sql, "tables: all\n" + settings);
    return new LocalNetwork(
        new CaseFile("large", null, new TreeMap<>(Map.of("a", peer)), new TreeMap<>(), List.of())
            .writeNetwork(directory));
  }

  private static Answer executeQuery(LocalNetwork network, String sql, ExecutionLimits limits) {
    return network.executeQuery("a", network.parseQuery("a", sql, List.of()), Map.of(), limits);
  }
}
