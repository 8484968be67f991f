package org.peerquery.conformance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.NamedCsvRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.cluster.RoleCounts;
import org.peerquery.cluster.TestCluster;
import org.peerquery.execute.Answer;
import org.peerquery.execute.ExecutionLimits;
import org.peerquery.model.Row;
import org.peerquery.reference.CaseFile;
import org.peerquery.reference.NetworkData;
import org.peerquery.reference.NetworkDirectory;
import org.peerquery.reference.ReferenceAnswer;
import org.peerquery.reference.ReferenceEvaluator;
import org.peerquery.storage.DatabaseServer;
import org.peerquery.storage.DatabaseServer.Engine;

/** Runs examples/letters on real letters, if they are beside the checkout. */
final class LettersExampleTest {
  private static final Path LETTERS = Path.of("../shared/data/letters");
  private static final String FORSTER_GND = "118534416";
  private static final String LETTERS_BY_SENDER =
      "SELECT l.reference, l.sent, r.name FROM letter l JOIN person p ON p.id = l.sender_id"
          + " LEFT JOIN repository r ON r.id = l.repository_id WHERE ";

  private record Question(String peer, String sql, String parameter) {}

  private static final Question BY_IDENTIFIER =
      new Question("portal", LETTERS_BY_SENDER + "p.gnd = ?", FORSTER_GND);
  private static final List<Question> QUESTIONS =
      List.of(
          BY_IDENTIFIER,
          new Question("portal", LETTERS_BY_SENDER + "p.name = ?", "Hofmannsthal, Hugo von"),
          new Question(
              "portal",
              LETTERS_BY_SENDER
                  + "p.name LIKE ? AND l.sent < '1794-01-01' ORDER BY l.sent DESC LIMIT 50",
              "Goethe%"),
          new Question(
              "cards",
              "SELECT c.number, c.day, c.forename, c.authority, c.location FROM card c WHERE c.surname = ?",
              "Sömmering"),
          new Question(
              "library",
              "SELECT r.call_number, f.heading FROM record r JOIN name_field f ON f.record_id = r.id WHERE f.tag = 700 AND f.control_number = ?",
              "(DE-588)118540238"),
          new Question(
              "fonds",
              "SELECT u.code, a.primary_name, a.rest_of_name FROM unit u JOIN creator c ON c.unit_id = u.id LEFT JOIN addressee a ON a.unit_id = u.id WHERE c.gnd = ?",
              "118554727"));

  @TempDir static Path directory;
  private static NetworkDirectory sqliteNetwork;
  private static NetworkData data;
  private static ReferenceEvaluator reference;

  @BeforeAll
  static void buildAndChaseTheSqliteNetwork() throws Exception {
    assumeTrue(Files.isDirectory(LETTERS), LETTERS + " is absent");
    sqliteNetwork = buildNetwork("sqlite");
    data = NetworkData.loadNetwork(sqliteNetwork);
    reference = data.chaseStoredRows();
  }

  @Test
  void referenceFindsExactlyTheLettersThatTheCsvFilesAttributeToTheSender() throws IOException {
    assertThat(evaluateQuestion(reference, BY_IDENTIFIER).rows())
        .extracting(row -> row.get(0))
        .hasSizeGreaterThan(1_000)
        .containsExactlyInAnyOrderElementsOf(readReferences("gnd/" + FORSTER_GND));
  }

  /** Returns the letters of the CSV files whose {@code sender_ref} contains {@code senderText}. */
  private static Set<String> readReferences(String senderText) throws IOException {
    Set<String> references = new TreeSet<>();
    try (Stream<Path> files = Files.list(LETTERS)) {
      for (Path file : files.filter(path -> path.toString().endsWith(".csv")).toList()) {
        try (CsvReader<NamedCsvRecord> rows = CsvReader.builder().ofNamedCsvRecord(file)) {
          rows.stream()
              .filter(row -> row.getField("sender_ref").contains(senderText))
              .forEach(
                  row ->
                      references.add(
                          file.getFileName().toString().replace(".csv", "/")
                              + row.getField("letter_id")));
        }
      }
    }
    return references;
  }

  @Test
  void namesAndIdentifiersCrossAllConversionsUnchanged() {
    Question pairs =
        new Question("portal", "SELECT name, gnd FROM person WHERE gnd = ?", FORSTER_GND);
    try (LocalNetwork network = new LocalNetwork(sqliteNetwork)) {
      Answer answer =
          network.executeQuery(
              pairs.peer(),
              network.parseQuery(pairs.peer(), pairs.sql(), List.of(pairs.parameter())),
              Map.of(),
              ExecutionLimits.DEFAULT);
      assertThat(answer.unreached()).isEmpty();
      assertThat(answer.rows()).isEqualTo(evaluateQuestion(reference, pairs).rows());
      assertThat(answer.rows())
          .extracting(row -> row.get(0))
          .containsExactly(
              "Forster, Georg", "Forster, Georg (et al.)", "Forster, Johann Georg Adam");
    }
  }

  @Test
  void sqliteClusterEqualsTheReferenceAndRoutesAroundAKilledPeer() throws Exception {
    checkCluster(sqliteNetwork, "sqlite_state");
  }

  @Test
  void clusterOfThreeEnginesGivesTheSameAnswers() throws Exception {
    try (DatabaseServer postgresql = DatabaseServer.startServer(Engine.POSTGRESQL);
        DatabaseServer mariadb = DatabaseServer.startServer(Engine.MARIADB)) {
      postgresql.createDatabase("letters", "SELECT 1");
      mariadb.createDatabase("letters", "SELECT 1");
      NetworkDirectory network =
          buildNetwork(
              "mixed",
              "--postgresql",
              postgresql.getUrl("letters"),
              "--mariadb",
              mariadb.getUrl("letters") + "?sslMode=disable");
      assertThat(network.root().resolve("peers/agents/catalog.db")).doesNotExist();
      assertThat(network.root().resolve("peers/properties/catalog.db")).doesNotExist();
      checkCluster(network, "mixed_state");
    }
  }

  private static void checkCluster(NetworkDirectory network, String stateName) throws Exception {
    try (TestCluster cluster =
        TestCluster.startCluster(network, directory.resolve(stateName), RoleCounts.AUTOMATIC)) {
      for (Question question : QUESTIONS) {
        JsonNode answer = askQuestion(cluster, question, reference);
        assertThat(answer.path("status").asText())
            .as("%s: %s", question, answer.path("unreached"))
            .isEqualTo("complete");
      }
      assertThat(cluster.runQuery("portal", "SELECT COUNT(*) FROM letter", List.of()).path("rows"))
          .hasToString("[[" + readReferences("").size() + "]]");
      JsonNode whole = askQuestion(cluster, BY_IDENTIFIER, reference);
      assertThat(whole.path("covered"))
          .filteredOn(peer -> peer.path("peer").asText().equals("register"))
          .singleElement()
          .satisfies(
              peer ->
                  assertThat(peer.path("paths")).isNotEmpty().allMatch(path -> path.size() >= 6));

      cluster.killPeer("library");
      Set<String> survivors = new TreeSet<>(reference.getOrigins());
      survivors.remove("library");
      JsonNode partial =
          askQuestion(cluster, BY_IDENTIFIER, reference.restrictToOrigins(survivors));
      assertThat(partial.path("status").asText()).isEqualTo("partial");
      assertThat(partial.path("unreached").findValuesAsText("peer")).containsExactly("library");
      assertThat(partial.path("rows").toString())
          .contains("member register", "member collector")
          .doesNotContain("member library");
    }
  }

  /** Returns the cluster's answer, after asserting that its rows are those of {@code evaluator}. */
  private static JsonNode askQuestion(
      TestCluster cluster, Question question, ReferenceEvaluator evaluator) throws IOException {
    JsonNode answer =
        cluster.runQuery(question.peer(), question.sql(), List.of(question.parameter()));
    List<List<Object>> expectedRows =
        evaluateQuestion(evaluator, question).rows().stream().map(Row::toList).toList();
    assertThat(expectedRows).as("%s", question).isNotEmpty();
    new CaseFile.CaseQuery(
            question.peer(),
            question.sql(),
            List.of(question.parameter()),
            expectedRows,
            null,
            null)
        .assertJsonRows(answer.path("rows"));
    return answer;
  }

  private static ReferenceAnswer evaluateQuestion(ReferenceEvaluator evaluator, Question question) {
    ReferenceAnswer answer =
        evaluator.evaluateQuery(
            question.peer(),
            data.parseQuery(question.peer(), question.sql(), List.of(question.parameter())));
    assertThat(answer.isFinal()).isTrue();
    return answer;
  }

  private static NetworkDirectory buildNetwork(String name, String... options) throws Exception {
    return ExampleNetworks.buildNetwork(
        "BuildLettersNetwork", LETTERS, directory.resolve(name), options);
  }
}
