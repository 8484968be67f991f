package org.peerquery.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.cluster.RoleCounts;
import org.peerquery.cluster.TestCluster;
import org.peerquery.lint.MappingChecker;
import org.peerquery.lint.sample.RowSource;
import org.peerquery.model.Deadline;
import org.peerquery.model.Json;
import org.peerquery.model.Row;
import org.peerquery.reference.NetworkData;
import org.peerquery.reference.NetworkDirectory;
import org.peerquery.reference.ReferenceAnswer;
import org.peerquery.reference.ReferenceEvaluator;

/** Compares each member's answers in examples/catalogs with those of its flat oracle database. */
final class CatalogsExampleTest {
  private static final Path EXAMPLE = Path.of("examples/catalogs");
  private static final List<String> PEERS = List.of("aspace", "atom", "koha", "omeka");

  private interface QueryRunner {
    List<List<Object>> runQuery(String peer, String sql) throws IOException;
  }

  @TempDir static Path directory;
  private static NetworkDirectory ring;

  @BeforeAll
  static void buildRing() throws Exception {
    ring = buildNetwork("ring");
  }

  @Test
  void referenceEvaluatorGivesTheAnswersOfTheOracle() throws Exception {
    assertOracleAnswers(ring, PEERS, createReferenceRunner(ring));
  }

  @Test
  void networkCheckFindsNothing() throws Exception {
    NetworkData network = NetworkData.loadNetwork(ring);
    assertThat(
            MappingChecker.checkNetwork(
                network.graph(),
                RowSource.ofRows(network.readStoredRows()),
                Deadline.afterMillis(60_000)))
        .isEmpty();
  }

  @Test
  void clusterGivesTheAnswersOfTheOracle() throws Exception {
    try (TestCluster cluster =
        TestCluster.startCluster(ring, directory.resolve("state"), RoleCounts.AUTOMATIC)) {
      assertOracleAnswers(
          ring,
          PEERS,
          (peer, sql) -> {
            JsonNode answer =
                cluster
                    .getClient(peer)
                    .postJson("/v1/query", Map.of("sql", sql, "timeout_ms", 60_000));
            assertThat(answer.path("unreached")).as("%s at %s", sql, peer).isEmpty();
            return Json.MAPPER.readerForListOf(List.class).readValue(answer.path("rows"));
          });
    }
  }

  @Test
  void acyclicNetworkWithFillerGivesThemAtItsSink() throws Exception {
    NetworkDirectory network = buildNetwork("acyclic", "--acyclic-to=atom", "--filler-copies=2");
    assertThat(network.root().resolve("mappings").toFile().list())
        .containsExactlyInAnyOrder(
            "aspace_to_atom.sql", "omeka_to_atom.sql", "koha_to_aspace.sql", "koha_to_omeka.sql");
    // Each member has 18 of the 72 letters, and one of them is a draft.
    assertThat(queryOracle(network, "SELECT shelfmark FROM letter")).hasSize(68);
    assertOracleAnswers(network, List.of("atom"), createReferenceRunner(network));
  }

  private static QueryRunner createReferenceRunner(NetworkDirectory network) throws IOException {
    NetworkData data = NetworkData.loadNetwork(network);
    ReferenceEvaluator evaluator = data.chaseStoredRows();
    return (peer, sql) -> {
      ReferenceAnswer answer = evaluator.evaluateQuery(peer, data.parseQuery(peer, sql, List.of()));
      assertThat(answer.isFinal()).isTrue();
      return answer.rows().stream().map(Row::toList).toList();
    };
  }

  private static void assertOracleAnswers(
      NetworkDirectory network, List<String> peers, QueryRunner runner)
      throws IOException, SQLException {
    JsonNode questions = Json.MAPPER.readTree(EXAMPLE.resolve("questions.json").toFile());
    assertThat(questions).isNotEmpty();
    for (Map.Entry<String, JsonNode> question : questions.properties()) {
      Set<List<@Nullable Object>> expectedRows =
          queryOracle(network, question.getValue().path("oracle").asText());
      assertThat(expectedRows).as(question.getKey()).isNotEmpty();
      for (String peer : peers) {
        assertThat(runner.runQuery(peer, question.getValue().path(peer).asText()))
            .as("%s at %s", question.getKey(), peer)
            .containsExactlyInAnyOrderElementsOf(expectedRows);
      }
    }
  }

  private static Set<List<@Nullable Object>> queryOracle(NetworkDirectory network, String sql)
      throws SQLException {
    try (Connection oracle =
            DriverManager.getConnection("jdbc:sqlite:" + network.root().resolve("oracle.db"));
        Statement statement = oracle.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      Set<List<@Nullable Object>> rows = new HashSet<>();
      while (result.next()) {
        List<@Nullable Object> cells = new ArrayList<>();
        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
          cells.add(result.getString(column));
        }
        rows.add(cells);
      }
      return rows;
    }
  }

  private static NetworkDirectory buildNetwork(String name, String... options) throws Exception {
    return ExampleNetworks.buildNetwork(
        "BuildCatalogsNetwork", EXAMPLE.resolve("sample"), directory.resolve(name), options);
  }
}
