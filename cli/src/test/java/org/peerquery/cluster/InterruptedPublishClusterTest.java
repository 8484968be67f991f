package org.peerquery.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.Polling.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.TestPorts;
import org.peerquery.model.PeerQueryException;
import org.peerquery.reference.NetworkDirectory;
import org.peerquery.storage.SqliteFixture;
import org.peerquery.storage.connector.Jdbc;

/**
 * Kills a process, or makes its writes fail, while it builds a snapshot or its indexes. weimar owns
 * a snapshot that is large enough for row arrays, jena mirrors it, and bonn asks.
 */
final class InterruptedPublishClusterTest {
  private static final String SCHEMA_SQL =
      "CREATE TABLE letter (id INTEGER PRIMARY KEY, title TEXT, revision INTEGER);";

  // One in this many rows changes. The first gives an overlay, and the second a new file.
  private static final int SMALL_CHANGE = 5_000;
  private static final int LARGE_CHANGE = 10;

  @TempDir Path directory;
  private TestCluster cluster;
  private int revision;

  /** The counts of the last acknowledged publish, and of each later one that failed. */
  private final List<List<String>> possibleCounts = new ArrayList<>();

  @BeforeEach
  void startCluster() throws Exception {
    Path root = directory.resolve("network");
    SqliteFixture.createCatalog(
        root.resolve("peers/weimar"),
        SCHEMA_SQL
            + """
            WITH RECURSIVE n (id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM n WHERE id < 110000)
            INSERT INTO letter SELECT id, iif(id % 3, 'Brief ', 'Karte ') || id % 100, 0 FROM n
            """,
        "tables: all\npublish: snapshot\nrefresh: manual\nmirrors: [jena]\n");
    SqliteFixture.createCatalog(
        root.resolve("peers/jena"), SCHEMA_SQL, "tables: all\nmirror_capacity: 1GB");
    SqliteFixture.createCatalog(root.resolve("peers/bonn"), SCHEMA_SQL, "tables: all");
    Files.writeString(
        Files.createDirectories(root.resolve("mappings")).resolve("weimar_to_bonn.sql"),
        "INSERT INTO bonn.letter (id, title, revision) SELECT MAKE_KEY('letter', id), title, revision FROM weimar.letter;");
    cluster = new TestCluster(NetworkDirectory.scanDirectory(root), directory.resolve("state"));
    new ClusterInitializer(
            cluster.getNetwork(), cluster.getStateDirectory(), new RoleCounts(1, 0, 0))
        .initializeLoopback(TestPorts.allocatePorts(6));
    cluster.startAll();
    publishToMirror();
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void killsAndFailedWritesLeaveOneWholePublishedState() throws Exception {
    killDuringPublish("weimar", SMALL_CHANGE, ".tmp");
    killDuringPublish("weimar", SMALL_CHANGE, ".base");
    killDuringPublish("weimar", LARGE_CHANGE, ".diff");
    killDuringPublish("jena", SMALL_CHANGE, ".base");
    killDuringPublish("jena", LARGE_CHANGE, ".tmp");

    // A restarted owner builds its arrays again. The limit is below the size of each.
    cluster.killPeer("weimar");
    cluster.startPeer("weimar");
    limitFileSize("weimar", "400000");
    for (int interval : List.of(SMALL_CHANGE, LARGE_CHANGE)) {
      checkCounts();
      assertThat(startPublish(interval).get()).isFalse();
    }
    checkCounts();
    limitFileSize("weimar", "unlimited");

    limitFileSize("jena", "400000");
    assertThat(startPublish(SMALL_CHANGE).get()).isTrue();
    checkCounts();
    limitFileSize("jena", "unlimited");
    publishToMirror();
    cluster.killPeer("weimar");
    checkCounts();
  }

  /**
   * Kills {@code name} once it has a new file with {@code suffix}, or else after the publish. The
   * earlier counts may have left the build of an array running.
   */
  private void killDuringPublish(String name, int interval, String suffix) throws Exception {
    List<String> earlierFiles = listFiles(name, suffix);
    CompletableFuture<Boolean> publish = startPublish(interval);
    while (!publish.isDone() && earlierFiles.containsAll(listFiles(name, suffix))) {
      Thread.sleep(1);
    }
    cluster.killPeer(name);
    publish.get();
    checkCounts();
    cluster.startPeer(name);
    checkCounts();
    publishToMirror();
    checkCounts();
  }

  /** Changes the source. The result tells whether the publish was acknowledged. */
  private CompletableFuture<Boolean> startPublish(int interval) throws Exception {
    SqliteFixture.executeSql(
        resolveOwner(),
        "UPDATE letter SET revision = %d WHERE id %% %d = %1$d".formatted(++revision, interval));
    possibleCounts.add(countSourceRows());
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            cluster.getClient("weimar").postJson("/v1/publish", Map.of());
            possibleCounts.subList(0, possibleCounts.size() - 1).clear();
            return true;
          } catch (IOException | PeerQueryException _) {
            return false;
          }
        },
        Thread::startVirtualThread);
  }

  private void publishToMirror() throws Exception {
    waitUntil(
        "jena has the snapshot",
        () ->
            cluster.getClient("weimar").postJson("/v1/publish", Map.of()).path("mirrors").size()
                == 1);
    possibleCounts.clear();
    possibleCounts.add(countSourceRows());
  }

  /** Waits until a replica answers. A partial answer must have none of its rows. */
  private void checkCounts() throws Exception {
    waitUntil(
        "a replica answers",
        () -> {
          JsonNode answer =
              cluster.runQuery(
                  "bonn",
                  "SELECT revision, COUNT(*) FROM letter WHERE MATCH(title, 'brief') GROUP BY revision ORDER BY revision",
                  List.of());
          List<String> counts = answer.path("rows").valueStream().map(JsonNode::toString).toList();
          boolean isCovered = !answer.path("unreached").findValuesAsText("peer").contains("weimar");
          assertThat(counts).isIn(isCovered ? possibleCounts : List.of(List.of()));
          return isCovered;
        });
  }

  private List<String> countSourceRows() throws SQLException {
    try (Connection connection = SqliteFixture.openWriter(resolveOwner())) {
      return Jdbc.queryColumn(
          connection,
          "SELECT json_array(revision, count(*)) FROM letter WHERE title LIKE 'Brief%' GROUP BY revision ORDER BY revision");
    }
  }

  private List<String> listFiles(String name, String suffix) throws IOException {
    Path store =
        Path.of(
            cluster.getPeer(name).stateDir(),
            name.equals("weimar") ? "snapshots" : "mirrors/weimar");
    try (Stream<Path> files = Files.list(store)) {
      return files.map(Path::toString).filter(file -> file.endsWith(suffix)).toList();
    }
  }

  /** A write beyond {@code limit} bytes of a file fails, as on a disk that has just become full. */
  private void limitFileSize(String name, String limit) throws Exception {
    Process process =
        new ProcessBuilder(
                "prlimit", "--pid=" + cluster.getPeer(name).pid(), "--fsize=" + limit + ":")
            .start();
    assertThat(process.waitFor()).isZero();
  }

  private Path resolveOwner() {
    return cluster.getNetwork().root().resolve("peers/weimar");
  }
}
