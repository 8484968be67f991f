package org.peerquery.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.model.Json;

/** Plants one violation in a right answer, and expects the run or the audit to name it. */
class FileTrafficTest {
  private static final String LIST =
      "SELECT title, year FROM letter WHERE sender = 'Forster' ORDER BY 2";
  private static final String COUNT =
      "SELECT year, COUNT(*) AS n FROM letter WHERE sender = 'Forster' GROUP BY 1 ORDER BY 1";

  /** Only the longer path from jena keeps the year, and ulm has no letter by Forster. */
  private static final String ANSWER =
      """
      {"status": "complete", "version": 1, "columns": ["title", "year"],
       "rows": [["Voyage", 1775], ["Tahiti", 1777], ["Rhine", 1790]],
       "sources": [["jena"], ["jena"], ["jena"]],
       "covered": [{"peer": "bonn", "paths": [[]]}, {"peer": "ulm", "paths": [["ulm_to_bonn"]]},
                   {"peer": "jena", "paths": [["ulm_to_bonn", "jena_to_ulm"]]}]}
      """;

  @TempDir Path directory;

  @BeforeEach
  void writeNetwork() throws IOException, SQLException {
    writePeer("bonn", "('Plants', 1800, 'Humboldt')");
    writePeer("ulm", "('Stars', 1801, 'Gauss')");
    writePeer(
        "jena",
        "('Voyage', 1775, 'Forster'), ('Tahiti', 1777, 'Forster'), ('Rhine', 1790, 'Forster')");
    writeMapping("jena", "bonn", "title, sender");
    writeMapping("jena", "ulm", "title, year, sender");
    writeMapping("ulm", "bonn", "title, year, sender");
  }

  @Test
  void acceptsRightAnswersAndPagesWithOnePathForEachPeer() throws IOException {
    assertThat(findViolations(LIST, _ -> {})).isEmpty();
    assertThat(findViolations(LIST + " LIMIT 2", answer -> removeRow(answer, 2))).isEmpty();
    assertThat(findViolations(LIST + " OFFSET 1", answer -> removeRow(answer, 0))).isEmpty();
  }

  @Test
  void auditDetectsMissingRowsAndLostCells() throws IOException {
    assertThat(findViolations(LIST, answer -> removeRow(answer, 2))).containsExactly("missing row");
    assertThat(findViolations(LIST + " LIMIT 2", answer -> removeRow(answer, 1)))
        .containsExactly("missing row");
    assertThat(findViolations(LIST + " OFFSET 1", answer -> removeRow(answer, 1)))
        .containsExactly("missing row");
    assertThat(findViolations(LIST, answer -> answer.withArray("/rows/2").setNull(1)))
        .containsExactly("missing row");
    assertThat(findViolations(LIST, answer -> List.of("rows", "sources").forEach(answer::putArray)))
        .containsExactly("missing row");
  }

  @Test
  void auditsPagesInTheOrderOfRelevance() throws IOException {
    String sql =
        "SELECT title, year FROM letter WHERE SEARCH(sender, 'Forster') ORDER BY RELEVANCE, 2";
    assertThat(findViolations(sql + " LIMIT 2", answer -> removeRow(answer, 2))).isEmpty();
    assertThat(findViolations(sql + " OFFSET 1", answer -> removeRow(answer, 0))).isEmpty();
    assertThat(findViolations(sql + " LIMIT 2", answer -> removeRow(answer, 1)))
        .containsExactly("missing row");
    assertThat(findViolations(sql + " OFFSET 1", answer -> removeRow(answer, 1)))
        .containsExactly("missing row");
  }

  @Test
  void auditDetectsRowsThatTheirSourcesAndPathsDoNotDerive() throws IOException {
    List<Consumer<ObjectNode>> violations =
        List.of(
            answer -> {
              answer.withArray("rows").addArray().add("Plants").add(1800);
              answer.withArray("sources").addArray().add("bonn");
            },
            answer -> answer.withArray("/sources/0").set(0, "ulm"),
            answer -> answer.withArray("/covered/2/paths/0").removeAll().add("jena_to_bonn"));
    for (Consumer<ObjectNode> violation : violations) {
      assertThat(findViolations(LIST, violation))
          .containsExactly("row does not follow from its sources and paths");
    }
  }

  @Test
  void auditDetectsAMissingGroup() throws IOException {
    Consumer<ObjectNode> countRows =
        answer -> {
          answer.putArray("columns").add("year").add("n");
          answer.putArray("rows");
          Stream.of(1775, 1777, 1790)
              .forEach(year -> answer.withArray("rows").addArray().add(year).add(1));
        };
    assertThat(findViolations(COUNT, countRows)).isEmpty();
    assertThat(findViolations(COUNT, countRows.andThen(answer -> removeRow(answer, 1))))
        .containsExactly("missing group or low count");
  }

  @Test
  void runDetectsWrongOrderLimitRedundancyAndChangedRows() throws IOException {
    assertThat(findViolations(LIST + " DESC", _ -> {})).containsExactly("rows out of order");
    assertThat(findViolations(LIST + " LIMIT 2", _ -> {}))
        .containsExactly("more rows than the limit");
    assertThat(
            findViolations(
                LIST, answer -> answer.withArray("/rows/2").removeAll().add("Voyage").addNull()))
        .containsExactly("repeated or subsumed row");
    FileTraffic traffic = createTraffic(LIST);
    assertThat(checkAnswer(traffic, _ -> {})).isEqualTo(Verdict.COMPLETE);
    assertThat(checkAnswer(traffic, answer -> removeRow(answer, 0)).reason())
        .isEqualTo("rows differ from an earlier answer");
  }

  private List<String> findViolations(String sql, Consumer<ObjectNode> change) throws IOException {
    FileTraffic traffic = createTraffic(sql);
    Verdict verdict = checkAnswer(traffic, change);
    return verdict.equals(Verdict.COMPLETE)
        ? traffic.auditAnswers().violations().values().stream().map(Verdict::reason).toList()
        : List.of(verdict.reason());
  }

  private FileTraffic createTraffic(String sql) throws IOException {
    Json.MAPPER.writeValue(
        directory.resolve(QueryLine.FILE_NAME).toFile(), Map.of("peer", "bonn", "sql", sql));
    Duration none = Duration.ZERO;
    return new FileTraffic(
        directory,
        1,
        new Scenario(
            null, 0, false, false, null, none, 0, 0, none, 0, none, none, null, List.of(),
            List.of(), 6));
  }

  private static Verdict checkAnswer(FileTraffic traffic, Consumer<ObjectNode> change)
      throws IOException {
    ObjectNode answer = (ObjectNode) Json.MAPPER.readTree(ANSWER);
    change.accept(answer);
    byte[] body = Json.MAPPER.writeValueAsBytes(answer);
    Traffic.Request request = traffic.drawQuery();
    return request
        .checkAnswer(
            new AnswerReader(traffic.getTopology()).readAnswer(body, request.asker()),
            body,
            new Traffic.Context(0, 1, 0, new DataHistory(), _ -> false))
        .join();
  }

  private static void removeRow(ObjectNode answer, int index) {
    List.of("rows", "sources").forEach(field -> answer.withArray(field).remove(index));
  }

  private void writePeer(String name, String rows) throws IOException, SQLException {
    Path peerDirectory = Files.createDirectories(directory.resolve("peers").resolve(name));
    Files.writeString(peerDirectory.resolve("peer.yaml"), "tables: all");
    try (Connection connection =
            DriverManager.getConnection("jdbc:sqlite:" + peerDirectory.resolve("catalog.db"));
        Statement statement = connection.createStatement()) {
      statement.executeUpdate(
          "CREATE TABLE letter (title TEXT, year INTEGER, sender TEXT); INSERT INTO letter VALUES "
              + rows);
    }
  }

  private void writeMapping(String source, String target, String columns) throws IOException {
    Files.writeString(
        Files.createDirectories(directory.resolve("mappings"))
            .resolve(source + "_to_" + target + ".sql"),
        "INSERT INTO %1$s.letter (%2$s) SELECT %2$s FROM %3$s.letter;"
            .formatted(target, columns, source));
  }
}
