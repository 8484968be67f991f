package org.peerquery.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.peerquery.cli.CommandResult;
import org.peerquery.cli.Main;
import org.peerquery.cluster.ClusterFile;
import org.peerquery.cluster.RoleCounts;
import org.peerquery.cluster.TestCluster;
import org.peerquery.model.Json;
import org.peerquery.reference.CaseFile;
import org.peerquery.storage.SqliteFixture;

/** Exports in small pages while members publish, commit and fail. CaseNetworkTest has more rows. */
class ExportTest {
  private static final String LETTER_SQL = "SELECT title, width FROM letter";
  private static final String SCHEMA =
      """
      CREATE TABLE letter (title TEXT, width DECIMAL, sender TEXT);
      CREATE TABLE person (name TEXT, is_known BOOLEAN);
      INSERT INTO person VALUES ('%1$s', 1);
      WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < 20)
      INSERT INTO letter SELECT '=letter ' || n, %2$s, 'bonn' FROM numbers;
      """;

  @TempDir static Path directory;
  private static TestCluster cluster;

  private record Result(List<List<JsonNode>> rows, JsonNode answer) {}

  @BeforeAll
  static void startCluster() throws Exception {
    Map<String, CaseFile.Peer> peers =
        Map.of(
            "bonn", new CaseFile.Peer(SCHEMA.formatted("bonn", "NULL"), "tables: all"),
            "jena",
                new CaseFile.Peer(
                    SCHEMA.formatted("jena", "IIF(n < 15, n * 1.5, NULL)"),
                    "tables: all\npublish: snapshot\nrefresh: manual"),
            "halle", new CaseFile.Peer(SCHEMA.formatted("halle", "n % 3"), "tables: all"));
    String rule =
        "INSERT INTO bonn.letter (title, width, sender) SELECT title, width, sender FROM %s.letter;";
    Map<String, String> mappings =
        Map.of("jena_to_bonn", rule.formatted("jena"), "halle_to_bonn", rule.formatted("halle"));
    cluster =
        TestCluster.startCluster(
            new CaseFile("export", null, new TreeMap<>(peers), new TreeMap<>(mappings), List.of())
                .writeNetwork(directory.resolve("network")),
            directory.resolve("state"),
            RoleCounts.AUTOMATIC);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        " ORDER BY width DESC",
        " WHERE SEARCH((title, sender), 'bonn 1*') ORDER BY 2",
        " ORDER BY 1 LIMIT 20000 OFFSET 7",
        " ORDER BY 1 DESC LIMIT 3",
      })
  void printsTheCsvOfAQueryAndCitesIt(String tail) throws Exception {
    Path file = directory.resolve("citation.json");
    CommandResult result =
        runCommand("export", LETTER_SQL + tail, "--page-rows=4", "--citation=" + file);
    assertThat(result.exitStatus()).as(result.err()).isEqualTo(Main.EXIT_SUCCESS);
    assertThat(result.out())
        .contains("'=letter")
        .isEqualTo(
            runCommand("query", LETTER_SQL + tail, "--format=csv", "--timeout-ms=60000").out());
    JsonNode citation = Json.MAPPER.readTree(file.toFile());
    byte[] digest = MessageDigest.getInstance("SHA-256").digest(result.out().getBytes(UTF_8));
    assertThat(citation.path("sha256").asText()).isEqualTo(HexFormat.of().formatHex(digest));
    assertThat(citation.path("asking_peer").asText()).isEqualTo("bonn");
    assertThat(citation.path("row_count").asLong()).isEqualTo(result.out().lines().count() - 1);
    assertThat(citation.path("covered").findValuesAsText("peer"))
        .containsExactly("bonn", "halle", "jena");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        LETTER_SQL,
        "SELECT l.title, l.width, p.is_known FROM letter l JOIN person p ON p.name = l.sender"
      })
  void aPublishBetweenPagesGivesOnlyTheNewRows(String sql) throws Exception {
    AtomicBoolean isPublished = new AtomicBoolean();
    Result result =
        exportRows(
            sql,
            () -> {
              if (!isPublished.getAndSet(true)) {
                changeWidths("jena");
              }
            });
    JsonNode expected = cluster.runQuery("bonn", sql, List.of());
    assertThat(Json.MAPPER.valueToTree(result.rows).toString())
        .isEqualTo(expected.path("rows").toString());
    assertThat(result.answer.get("data_version")).isEqualTo(expected.get("data_version"));
    assertThat(result.answer.path("warnings")).isEmpty();
  }

  @Test
  void failsIfAMemberPublishesInEveryRound() {
    assertThatThrownBy(() -> exportRows(LETTER_SQL, () -> changeWidths("jena")))
        .hasMessageContaining("no single data_version");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        LETTER_SQL,
        "SELECT l.title, l.width, p.is_known FROM letter l JOIN person p ON p.name = l.sender"
      })
  void aCommitBetweenPagesGivesOnlyTheNewRows(String sql) throws Exception {
    AtomicBoolean isCommitted = new AtomicBoolean();
    Result result =
        exportRows(
            sql,
            () -> {
              if (!isCommitted.getAndSet(true)) {
                changeWidths("halle");
              }
            });
    assertThat(Json.MAPPER.valueToTree(result.rows).toString())
        .isEqualTo(cluster.runQuery("bonn", sql, List.of()).path("rows").toString());
    assertThat(result.answer.path("status").asText()).isEqualTo("complete");
  }

  @Test
  void aLiveMemberThatKeepsCommittingIsUnreachedAndSuppliesItsUnchangedRows() throws Exception {
    Result result =
        exportRows(
            LETTER_SQL,
            () -> commitSql("halle", "UPDATE letter SET width = width + 1000 WHERE rowid = 7"));
    commitSql("halle", "UPDATE letter SET width = NULL WHERE rowid = 7");
    JsonNode expected = cluster.runQuery("bonn", LETTER_SQL, List.of());
    commitSql("halle", "UPDATE letter SET width = 1 WHERE rowid = 7");

    assertThat(Json.MAPPER.valueToTree(result.rows).toString())
        .isEqualTo(expected.path("rows").toString());
    assertThat(result.answer.path("unreached").findValuesAsText("peer")).containsExactly("halle");
    assertThat(result.answer.path("warnings").toString()).contains("[halle] committed");
  }

  /** No letter of bonn has a width, so only the join reads it after the first page. */
  @Test
  void aJoinedLiveMemberThatKeepsCommittingMakesTheAnswerPartial() throws Exception {
    String sql =
        "SELECT l.title, l.width, p.is_known FROM letter l JOIN person p ON p.name = l.sender WHERE l.width >= 0";
    JsonNode answer =
        exportRows(sql, () -> commitSql("bonn", "UPDATE person SET is_known = NOT is_known"))
            .answer;
    assertThat(answer.path("unreached").findValuesAsText("peer")).contains("bonn");
    assertThat(answer.path("warnings").toString()).contains("[bonn] committed");
  }

  private static void commitSql(String peer, String sql) {
    assertThatNoException()
        .isThrownBy(
            () -> SqliteFixture.executeSql(directory.resolve("network/peers/" + peer), sql));
  }

  @Test
  void aMemberThatFailsBetweenPagesMakesTheAnswerPartial() throws Exception {
    Path database = directory.resolve("network/peers/halle/catalog.db");
    Path moved = directory.resolve("moved.db");
    AtomicInteger pageCount = new AtomicInteger();
    try {
      JsonNode answer =
          exportRows(
                  LETTER_SQL,
                  () -> {
                    if (pageCount.getAndIncrement() == 0) {
                      assertThat(database.toFile().renameTo(moved.toFile())).isTrue();
                    }
                  })
              .answer;
      assertThat(answer.path("status").asText()).isEqualTo("partial");
      assertThat(answer.path("covered").findValuesAsText("peer")).containsExactly("bonn", "jena");
      assertThat(runCommand("export", LETTER_SQL).exitStatus()).isEqualTo(Main.EXIT_PARTIAL);
    } finally {
      assertThat(moved.toFile().renameTo(database.toFile())).isTrue();
    }
  }

  @Test
  @ExpectedToFail("a cursor holds the page's whole last row, and exceeds the limit of a request")
  void exportsRowsOfSeveralMegabytes() {
    commitSql(
        "halle",
        "INSERT INTO letter SELECT rowid || hex(zeroblob(1700000)), 1, 'long' FROM letter WHERE rowid <= 3");
    try {
      assertThatNoException()
          .isThrownBy(() -> exportRows("SELECT title FROM letter WHERE sender = 'long'", () -> {}));
    } finally {
      commitSql("halle", "DELETE FROM letter WHERE sender = 'long'");
    }
  }

  private static Result exportRows(String sql, Runnable pageListener) throws Exception {
    try (Export export =
        new Export(
            cluster.getClient("bonn"),
            Json.MAPPER.createObjectNode().put("sql", sql).put("timeout_ms", 30_000),
            2,
            state -> {
              if (state.endsWith("left")) {
                pageListener.run();
              }
            })) {
      export.readPages();
      List<List<JsonNode>> rows = new ArrayList<>();
      return new Result(rows, export.visitRows(rows::add));
    }
  }

  /** Also publishes, if {@code peer} is the snapshot member. */
  private static void changeWidths(String peer) {
    Path file = directory.resolve("network/peers/" + peer + "/catalog.db");
    try (Connection connection = DriverManager.getConnection("jdbc:sqlite:" + file);
        Statement statement = connection.createStatement()) {
      statement.execute("UPDATE letter SET width = width + 1");
      if (peer.equals("jena")) {
        cluster.getClient(peer).requestJson("POST", "/v1/publish", "");
      }
    } catch (IOException | SQLException exception) {
      throw new AssertionError(exception);
    }
  }

  private static CommandResult runCommand(String command, String... arguments) throws IOException {
    ClusterFile.Peer peer = cluster.getPeer("bonn");
    List<String> all =
        new ArrayList<>(List.of(command, "--url=" + peer.url(), "--token=" + peer.queryToken()));
    all.addAll(List.of(arguments));
    return CommandResult.runCommand(all.toArray());
  }
}
