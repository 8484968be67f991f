package org.peerquery.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.peerquery.client.PeerClient;
import org.peerquery.model.Json;
import org.peerquery.reference.NetworkDirectory;

/**
 * The queries and commits that {@link CacheTrainer} records. A peer compiles at its start only the
 * methods that were hot in the recording. So these use joins, ranges and patterns with values that
 * the relay has not cached, on a database that changes.
 */
final class TrainingLoad {
  /** The recorded relay. It also evaluates, and asks. */
  private static final String RELAY = "dresden";

  private static final int QUERY_COUNT = 1600;
  private static final int QUERIES_PER_COMMIT = 200;
  private static final int CONCURRENT_QUERY_COUNT = 8;

  private static final String RELAY_TABLES =
      """
      PRAGMA journal_mode = WAL;
      CREATE TABLE person (id INTEGER PRIMARY KEY, name TEXT, code TEXT);
      CREATE TABLE letter (id INTEGER PRIMARY KEY, sender_id INTEGER REFERENCES person (id),
        recipient_id INTEGER REFERENCES person (id), title TEXT, kind TEXT, sent DATE);
      CREATE INDEX person_name ON person (name);
      CREATE INDEX person_code ON person (code);
      CREATE INDEX letter_sender ON letter (sender_id);
      CREATE INDEX letter_sent ON letter (sent);
      WITH RECURSIVE n(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i < 1199)
      INSERT INTO person SELECT i, 'Müller' || i || ', Anna', 'c' || (i / 3) FROM n;
      WITH RECURSIVE n(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i < 3999)
      INSERT INTO letter SELECT i, i % 1200, NULLIF(i % 7, 0), 'Letter ' || i, 'B',
        date('1800-01-01', (i * 9) || ' days') FROM n;
      """;

  private static final List<String> DEMO_QUERIES =
      List.of(
          DemoNetwork.QUERY,
          "SELECT d.title FROM document d JOIN creator c ON c.document_id = d.id WHERE c.name LIKE ? AND d.year BETWEEN 1700 AND 1900 ORDER BY d.title LIMIT 5",
          "SELECT DISTINCT e.title FROM creator c JOIN document d ON d.id = c.document_id JOIN document e ON e.institution = d.institution WHERE c.name = ?");

  private static final String LETTERS =
      "SELECT l.title, l.sent, r.name, CASE l.kind WHEN 'B' THEN 'letter' END, PARSE_TEXT('{}, {}', s.name, 1) FROM letter l JOIN person s ON s.id = l.sender_id LEFT JOIN person r ON r.id = l.recipient_id ";

  private final Path relayCatalog;

  /** Adds tables to the relay of {@code network}, which must be a new demo network. */
  TrainingLoad(NetworkDirectory network) throws IOException {
    Path configFile = network.getPeerConfigFile(RELAY);
    relayCatalog = configFile.resolveSibling("catalog.db");
    Files.writeString(configFile, "tables: all\n");
    DemoNetwork.executeScript(relayCatalog, RELAY_TABLES);
  }

  void sendRequests(ClusterFile cluster, ClusterClient client) throws IOException {
    PeerClient asker = client.getPeerClient(cluster.getPeer(DemoNetwork.ASKING_PEER));
    PeerClient relay = client.getPeerClient(cluster.getPeer(RELAY));
    for (int start = 0; start < QUERY_COUNT; start += QUERIES_PER_COMMIT) {
      DemoNetwork.executeScript(relayCatalog, "INSERT INTO person (name) VALUES ('Neu, Otto')");
      Parallel.mapAll(
          IntStream.range(start, start + QUERIES_PER_COMMIT).boxed().toList(),
          CONCURRENT_QUERY_COUNT,
          index -> askQuery(asker, relay, index));
    }
    relay.sendRequest("GET", "/metrics", "");
    relay.sendRequest("GET", "/v1/network", "");
    relay.deleteMapping("prague_to_dresden");
    askQuery(asker, relay, 0);
  }

  private static int askQuery(PeerClient asker, PeerClient relay, int index) throws IOException {
    String name = "Müller" + index + ", Anna";
    int year = 1800 + index % 97;
    return switch (index % 10) {
      case 0, 2 -> sendQuery(asker, DEMO_QUERIES.get(index % 10), DemoNetwork.PERSON);
      case 1 -> sendQuery(asker, DEMO_QUERIES.get(1), "Goethe%");
      case 3 -> sendQuery(relay, LETTERS + "WHERE s.name = ?", "Müller1, Anna");
      case 4 -> sendQuery(relay, LETTERS + "WHERE s.name = ?", name);
      case 5 -> sendQuery(relay, LETTERS + "WHERE s.name = ? ORDER BY l.sent LIMIT 2", name);
      case 6 -> sendQuery(relay, LETTERS + "WHERE s.name LIKE ?", "Müller" + index + ",%");
      case 7 -> sendQuery(relay, LETTERS + "WHERE s.name ILIKE ?", "müller" + index + "%");
      case 8 ->
          sendQuery(
              relay, LETTERS + "WHERE l.sent BETWEEN ? AND ?", year + "-01-01", year + "-06-30");
      default ->
          sendQuery(
              relay,
              "SELECT l.title FROM person a JOIN person b ON b.code = a.code JOIN person c ON c.name = b.name JOIN letter l ON l.sender_id = c.id WHERE a.name = ?",
              name);
    };
  }

  /**
   * Returns the HTTP status. A refusal on a slow machine is as good a training input as an answer.
   */
  private static int sendQuery(PeerClient client, String sql, String... parameters)
      throws IOException {
    return client
        .sendRequest(
            "POST",
            "/v1/query",
            Json.MAPPER.writeValueAsString(Map.of("sql", sql, "params", List.of(parameters))),
            "Accept-Encoding",
            sql.contains("ORDER BY") ? "gzip" : "identity")
        .statusCode();
  }
}
