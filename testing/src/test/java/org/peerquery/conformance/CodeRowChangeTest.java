package org.peerquery.conformance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.Polling.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.cluster.RoleCounts;
import org.peerquery.cluster.TestCluster;
import org.peerquery.reference.CaseFile;
import org.peerquery.storage.DatabaseServer;

/**
 * Plans hold the code rows of a layout. A commit that changes them, with the rows that use them,
 * must show in every later complete answer, although the layout's next version may not exist yet.
 */
final class CodeRowChangeTest {
  private static final String ARCHIVE_SQL =
      """
      CREATE TABLE kind (id INTEGER PRIMARY KEY, label TEXT);
      CREATE TABLE party (name TEXT, kind_id INTEGER REFERENCES kind (id));
      INSERT INTO kind VALUES (1, 'sender');
      INSERT INTO party VALUES ('Forster', 1);
      """;
  private static final String ARCHIVE_YAML = "tables: all\ncode_tables: [kind]\n";
  private static final String MAPPING =
      """
      INSERT INTO portal.sender (name) SELECT p.name
      FROM archive.party p JOIN archive.kind k ON k.id = p.kind_id WHERE k.label = 'sender';
      INSERT INTO portal.party (name, role) SELECT p.name, k.label
      FROM archive.party p JOIN archive.kind k ON k.id = p.kind_id
      """;

  private record Question(String peer, String sql) {}

  private static final List<Question> QUESTIONS =
      List.of(
          new Question("portal", "SELECT name FROM sender"),
          new Question("portal", "SELECT name FROM party WHERE role LIKE 'send%'"),
          new Question(
              "archive",
              "SELECT p.name FROM party p JOIN kind k ON k.id = p.kind_id WHERE k.label = 'sender'"));

  @TempDir Path directory;

  @Test
  void sqliteAnswersFollowEachCommit() throws Exception {
    try (TestCluster cluster = startCluster("");
        Connection database =
            DriverManager.getConnection(
                "jdbc:sqlite:" + directory.resolve("network/peers/archive/catalog.db"))) {
      checkCommits(cluster, database);
    }
  }

  @Test
  void postgresqlAnswersFollowEachCommit() throws Exception {
    try (DatabaseServer server = DatabaseServer.startServer(DatabaseServer.Engine.POSTGRESQL);
        TestCluster cluster = startCluster(server.createDatabase("archive", ARCHIVE_SQL));
        Connection database = server.openConnection("archive")) {
      checkCommits(cluster, database);
    }
  }

  private TestCluster startCluster(String databaseSettings) throws Exception {
    Map<String, CaseFile.Peer> peers =
        Map.of(
            "archive",
            new CaseFile.Peer(ARCHIVE_SQL, ARCHIVE_YAML + databaseSettings),
            "portal",
            new CaseFile.Peer(
                "CREATE TABLE sender (name TEXT); CREATE TABLE party (name TEXT, role TEXT);",
                "tables: all\n"));
    CaseFile network =
        new CaseFile(
            "codes",
            null,
            new TreeMap<>(peers),
            new TreeMap<>(Map.of("archive_to_portal", MAPPING)),
            List.of());
    return TestCluster.startCluster(
        network.writeNetwork(directory.resolve("network")),
        directory.resolve("state"),
        new RoleCounts(1, 1, 1));
  }

  private static void checkCommits(TestCluster cluster, Connection database) throws Exception {
    database.setAutoCommit(false);
    for (Question question : QUESTIONS) {
      // The code gets another number, and another code gets its number.
      replaceRows(database, "(1, 'copyist'), (2, 'sender')", "('Heyne', 1), ('Huber', 2)");
      checkAnswers(cluster, question, "[[\"Huber\"]]");
      replaceRows(database, "(2, 'copyist')", "('Heyne', 2)");
      checkAnswers(cluster, question, "[]");
      // By the published code rows, the archive now has no matching row.
      replaceRows(database, "(1, 'sender')", "('Forster', 1)");
      checkAnswers(cluster, question, "[[\"Forster\"]]");
    }
  }

  private static void replaceRows(Connection database, String kinds, String parties)
      throws Exception {
    try (Statement statement = database.createStatement()) {
      statement.executeUpdate("DELETE FROM party");
      statement.executeUpdate("DELETE FROM kind");
      statement.executeUpdate("INSERT INTO kind VALUES " + kinds);
      statement.executeUpdate("INSERT INTO party VALUES " + parties);
    }
    database.commit();
  }

  /** Repeats the query until it is complete. A partial answer must have no wrong row either. */
  private static void checkAnswers(TestCluster cluster, Question question, String expectedRows)
      throws IOException {
    waitUntil(
        "the answer to " + question + " is complete",
        () -> {
          JsonNode answer = cluster.runQuery(question.peer(), question.sql(), List.of());
          boolean isComplete = answer.path("status").asText().equals("complete");
          assertThat(answer.path("rows").toString())
              .as("the answer to %s: %s", question, answer)
              .isIn(expectedRows, isComplete ? expectedRows : "[]");
          return isComplete;
        });
  }
}
