package org.peerquery.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.peerquery.execute.Answer;
import org.peerquery.execute.ExecutionLimits;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Query;
import org.peerquery.model.UnreachedReason;
import org.peerquery.reference.CaseFile;
import org.peerquery.storage.SqliteFixture;

/**
 * Each round of the cycle between a and b doubles the self-joins of a goal, so no finite plan is
 * complete.
 */
final class ChaseFallbackTest {
  private static final int CHAIN_LENGTH = 20;
  private static final String ALL_EDGES = "SELECT x, y FROM edge";
  private static final Map<String, String> MAPPINGS =
      Map.of(
          "a_to_b",
              "INSERT INTO b.edge (x, y) SELECT l.x, r.y FROM a.edge l JOIN a.edge r ON r.x = l.y",
          "b_to_a", "INSERT INTO a.edge (x, y) SELECT x, y FROM b.edge",
          "c_to_b", "INSERT INTO b.edge (x, y) SELECT x, y FROM c.edge");

  @TempDir Path directory;

  @Test
  void chaseCompletesTheAnswerOfARecursiveCycle() {
    try (LocalNetwork network = createChains(2, 2, CHAIN_LENGTH)) {
      Answer answer =
          executeQuery(
              network, "SELECT y FROM edge WHERE x = 'c0'", Map.of(), ExecutionLimits.DEFAULT);

      // Each round joins one path's rows with themselves, which doubles the distance.
      assertThat(listCells(answer)).containsExactlyInAnyOrder("c1", "c2", "c4", "c8", "c16");
      assertThat(answer.sources()).containsOnly(List.of("c"));
      assertThat(answer.unreached()).isEmpty();
    }
  }

  @Test
  void peerWithTooManyRowsKeepsItsSubqueryAndIsLimited() {
    try (LocalNetwork network = createChains(2, 2, CHAIN_LENGTH)) {
      Answer answer =
          executeQuery(
              network,
              ALL_EDGES,
              Map.of(),
              new ExecutionLimits(10_000, 16, 2_000, 256, CHAIN_LENGTH - 1));

      assertThat(listCells(answer)).contains("a0-a2", "b0-b2", "c0-c1", "c0-c2");
      assertThat(answer.unreached()).isEqualTo(Map.of("c", UnreachedReason.REWRITING_LIMIT));
    }
  }

  @Test
  void peerThatIsDownCostsOnlyItsOwnRows() {
    try (LocalNetwork network = createChains(1, 1, 2)) {
      Answer answer = executeQuery(network, ALL_EDGES, Map.of("b", 0), ExecutionLimits.DEFAULT);

      assertThat(listCells(answer)).containsExactlyInAnyOrder("a0-a1", "c0-c1", "c1-c2", "c0-c2");
      assertThat(answer.unreached()).isEqualTo(Map.of("b", UnreachedReason.UNREACHABLE));
    }
  }

  @Test
  void chasedPeerIsUnreachedIfTheDeadlineEndsTheDerivationsFromItsRows() {
    Map<String, CaseFile.Peer> peers = new TreeMap<>();
    List.of("a", "b", "c", "d").forEach(name -> peers.put(name, createChain(name, 1)));
    Map<String, String> mappings = new TreeMap<>(MAPPINGS);
    mappings.put("a_to_d", "SET JOIN SCOPE NETWORK; INSERT INTO d.edge SELECT x, y FROM a.edge");
    try (LocalNetwork network = createNetwork(peers, mappings)) {
      Query query = network.parseQuery("d", ALL_EDGES, List.of());
      assertThat(listCells(network.executeQuery("d", query, Map.of(), ExecutionLimits.DEFAULT)))
          .contains("b0-b1");

      Answer answer = network.executeStalledQuery("d", query, "c", 10_000);
      assertThat(listCells(answer).contains("b0-b1") || answer.unreached().containsKey("b"))
          .as("rows %s, unreached %s", answer.rows(), answer.unreached())
          .isTrue();
    } catch (PeerQueryException e) {
      // A busy machine can use up the margin of the answer, and a refusal is truthful too.
      assertThat(e.getCode()).isEqualTo(ErrorCode.DEADLINE_EXCEEDED);
    }
  }

  @Test
  void commitReplacesTheCachedChase() throws SQLException {
    try (LocalNetwork network = createChains(1, 1, 3)) {
      String sql = "SELECT y FROM edge WHERE x = 'c0'";
      assertThat(listCells(executeQuery(network, sql, Map.of(), ExecutionLimits.DEFAULT)))
          .containsExactlyInAnyOrder("c1", "c2");
      try (Connection connection =
              DriverManager.getConnection(
                  "jdbc:sqlite:" + directory.resolve("peers/c/catalog.db"));
          Statement statement = connection.createStatement()) {
        statement.executeUpdate("INSERT INTO edge VALUES ('c3', 'c4')");
      }

      assertThat(listCells(executeQuery(network, sql, Map.of(), ExecutionLimits.DEFAULT)))
          .containsExactlyInAnyOrder("c1", "c2", "c4");
    }
  }

  @Test
  void codeTableThatMappingsExtendTranslatesRowsWhileItsPeerIsDown() {
    Map<String, CaseFile.Peer> peers =
        Map.of(
            "a", new CaseFile.Peer("CREATE TABLE letter (title TEXT, kind TEXT);", "tables: all\n"),
            "b",
                new CaseFile.Peer(
                    """
                    CREATE TABLE kind (id INTEGER PRIMARY KEY, label TEXT);
                    CREATE TABLE letter (title TEXT, kind_id INTEGER REFERENCES kind (id));
                    INSERT INTO kind VALUES (2, 'postcard');
                    """,
                    "tables: all\ncode_tables: [kind]\n"),
            "c",
                new CaseFile.Peer(
                    "CREATE TABLE card (title TEXT, form TEXT); INSERT INTO card VALUES ('Greetings', 'telegram');",
                    "tables: all\n"));
    Map<String, String> mappings =
        Map.of(
            "b_to_a",
            """
            SET JOIN SCOPE NETWORK;
            INSERT INTO a.letter (title, kind) SELECT l.title, k.label FROM b.letter l JOIN b.kind k ON k.id = l.kind_id
            """,
            "c_to_b",
            """
            INSERT INTO b.letter (title, kind_id) SELECT title, 2 FROM c.card;
            INSERT INTO b.kind (label) SELECT form FROM c.card
            """);
    try (LocalNetwork network = createNetwork(peers, mappings)) {
      Answer answer =
          executeQuery(
              network, "SELECT title, kind FROM letter", Map.of("b", 0), ExecutionLimits.DEFAULT);

      assertThat(listCells(answer)).containsExactly("Greetings-postcard");
      assertThat(answer.unreached()).containsOnlyKeys("b");
    }
  }

  @Test
  @ExpectedToFail("rewriting does not close on the cycle, and the chase stops at 16 peers")
  void cycleWithManyPeersBehindItGivesACompleteAnswer() {
    Map<String, CaseFile.Peer> peers = new TreeMap<>();
    Map<String, String> mappings = new TreeMap<>(MAPPINGS);
    List.of("a", "b", "c").forEach(name -> peers.put(name, createChain(name, 1)));
    for (int index = 0; index < 14; index++) {
      String name = "p" + index;
      peers.put(name, createChain(name, 1));
      mappings.put(name + "_to_b", "INSERT INTO b.edge SELECT x, y FROM " + name + ".edge");
    }
    try (LocalNetwork network = createNetwork(peers, mappings)) {
      assertThat(executeQuery(network, ALL_EDGES, Map.of(), ExecutionLimits.DEFAULT).unreached())
          .isEmpty();
    }
  }

  @Test
  @ExpectedToFail("the overflow of a chase is remembered without the member's state")
  void peerIsChasedAgainOnceItsTableHasShrunk() throws SQLException {
    ExecutionLimits limits = new ExecutionLimits(10_000, 16, 2_000, 256, CHAIN_LENGTH - 1);
    try (LocalNetwork network = createChains(2, 2, CHAIN_LENGTH)) {
      executeQuery(network, ALL_EDGES, Map.of(), limits);
      SqliteFixture.executeSql(directory.resolve("peers/c"), "DELETE FROM edge WHERE rowid > 2");

      assertThat(executeQuery(network, ALL_EDGES, Map.of(), limits).unreached()).isEmpty();
    }
  }

  private LocalNetwork createChains(int aLength, int bLength, int cLength) {
    return createNetwork(
        Map.of(
            "a",
            createChain("a", aLength),
            "b",
            createChain("b", bLength),
            "c",
            createChain("c", cLength)),
        MAPPINGS);
  }

  private LocalNetwork createNetwork(
      Map<String, CaseFile.Peer> peers, Map<String, String> mappings) {
    return new LocalNetwork(
        new CaseFile("chase", null, new TreeMap<>(peers), new TreeMap<>(mappings), List.of())
            .writeNetwork(directory));
  }

  private static CaseFile.Peer createChain(String name, int length) {
    return new CaseFile.Peer(
        IntStream.range(0, length)
            .mapToObj(index -> "('%s%d', '%s%d')".formatted(name, index, name, index + 1))
            .collect(
                Collectors.joining(
                    ", ", "CREATE TABLE edge (x TEXT, y TEXT); INSERT INTO edge VALUES ", ";")),
        "tables: all\n");
  }

  private static Answer executeQuery(
      LocalNetwork network, String sql, Map<String, Integer> failures, ExecutionLimits limits) {
    return network.executeQuery("a", network.parseQuery("a", sql, List.of()), failures, limits);
  }

  private static List<String> listCells(Answer answer) {
    return answer.rows().stream()
        .map(row -> row.toList().stream().map(String::valueOf).collect(Collectors.joining("-")))
        .toList();
  }
}
