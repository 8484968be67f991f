package org.peerquery.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.Polling.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerquery.TestPorts;
import org.peerquery.dispatch.DispatchMode;
import org.peerquery.reference.NetworkDirectory;
import org.peerquery.server.Peer;
import org.peerquery.server.StateDirectory;
import org.peerquery.storage.SqliteFixture;

/**
 * The snapshot member weimar withdraws one title after another. After each, a random subset of its
 * files is deleted or returns to a random earlier state. Until the next command, no withdrawn title
 * may appear. The voter bonn asks, and mirrors weimar under odd seeds.
 */
final class RandomSnapshotRestoreTest {
  private static final int ROUND_COUNT = Integer.getInteger("restoreRoundCount", 6);
  private static final String PUBLISH_LOG = "publish.state";
  private static final List<String> STATE_FILES =
      List.of(PUBLISH_LOG, "accepted-layout.json", "snapshots", "registry");

  @TempDir Path directory;
  private final Set<String> withdrawnTitles = new TreeSet<>();
  private final List<String> hiddenNotes = new ArrayList<>(List.of("''"));
  private final List<Path> backups = new ArrayList<>();
  private final List<String> history = new ArrayList<>();
  private TestCluster cluster;
  private Peer voter;
  private Peer owner;
  private String settings;
  private Path ownerSource;
  private Path ownerState;

  @AfterEach
  void stopPeers() {
    owner.close();
    voter.close();
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void restoredMemberServesNoWithdrawnRow(int seed) throws Exception {
    Random random = new Random(seed);
    boolean refreshes = seed / 2 % 2 == 0;
    settings =
        "publish: snapshot\nrefresh: %s\nmirrors: [%s]\n"
            .formatted(refreshes ? "1h" : "manual", seed % 2 == 0 ? "" : "bonn");
    startNetwork();
    for (int round = 0; round < ROUND_COUNT; round++) {
      owner.close();
      backUpFiles();
      withdrawTitle(round, random.nextBoolean());
      startOwner();
      publishSnapshot();

      owner.close();
      Path current = backUpFiles();
      restoreFiles(random, refreshes);
      startOwner();
      assertThat(listTitles()).as("%s", history).doesNotContainAnyElementsOf(withdrawnTitles);

      owner.close();
      replaceFile(ownerSource, current.resolve("source"));
      replaceFile(
          ownerState.resolve("accepted-layout.json"),
          current.resolve("state/accepted-layout.json"));
      startOwner();
      assertThat(listTitles()).as("%s", history).doesNotContainAnyElementsOf(withdrawnTitles);
      publishSnapshot();
    }
  }

  /** Deletes a row of the table, or edits the view so that it hides one. */
  private void withdrawTitle(int index, boolean editsView) throws Exception {
    String title = (editsView ? "note" : "letter") + index;
    if (editsView) {
      hiddenNotes.add("'" + title + "'");
      Files.writeString(ownerSource.resolve("peer.yaml"), formatOwnerConfig());
    } else {
      SqliteFixture.executeSql(ownerSource, "DELETE FROM letter WHERE title = '" + title + "'");
    }
    withdrawnTitles.add(title);
    history.add("withdraw " + title);
  }

  /**
   * Beside a current publish log, an earlier database or peer.yaml is indistinguishable from the
   * owner's edit, which a refresh must publish. Only that combination is left out.
   */
  private void restoreFiles(Random random, boolean refreshes) throws IOException {
    boolean hasCurrentLog = true;
    for (String name : STATE_FILES) {
      if (random.nextInt(3) > 0) {
        // A peer does not start without the member directory.
        Path backup = chooseBackup(random, name, /* allowsDeletion= */ !name.equals("registry"));
        replaceFile(ownerState.resolve(name), backup.resolve("state/" + name));
        hasCurrentLog &= !name.equals(PUBLISH_LOG);
      }
    }
    for (String name : List.of("catalog.db", "peer.yaml")) {
      if (random.nextInt(3) > 0 && !(refreshes && hasCurrentLog)) {
        Path backup = chooseBackup(random, name, /* allowsDeletion= */ false);
        replaceFile(ownerSource.resolve(name), backup.resolve("source/" + name));
      }
    }
  }

  /** Returns a backup from before the last publish, or a missing directory for a deletion. */
  private Path chooseBackup(Random random, String name, boolean allowsDeletion) {
    Path backup =
        allowsDeletion && random.nextInt(3) == 0
            ? directory.resolve("nothing")
            : backups.get(random.nextInt(backups.size() - 1));
    history.add(name + " from " + backup.getFileName());
    return backup;
  }

  private Path backUpFiles() throws IOException {
    Path backup = Files.createDirectory(directory.resolve("backup" + backups.size()));
    CopiedClusterTest.copyTree(ownerSource, backup.resolve("source"));
    CopiedClusterTest.copyTree(ownerState, backup.resolve("state"));
    backups.add(backup);
    return backup;
  }

  private static void replaceFile(Path file, Path replacement) throws IOException {
    if (Files.exists(file)) {
      DemoNetwork.deleteTree(file);
    }
    if (Files.exists(replacement)) {
      CopiedClusterTest.copyTree(replacement, file);
    }
  }

  private void startNetwork() throws Exception {
    Path root = directory.resolve("network");
    String schemaSql = "CREATE TABLE letter (title TEXT); CREATE TABLE note (title TEXT);";
    StringBuilder ownerSql = new StringBuilder(schemaSql);
    for (int index = 0; index < ROUND_COUNT; index++) {
      ownerSql.append(
          "INSERT INTO letter VALUES ('letter%1$d'); INSERT INTO note VALUES ('note%1$d');"
              .formatted(index));
    }
    ownerSource = root.resolve("peers/weimar");
    SqliteFixture.createCatalog(ownerSource, ownerSql.toString(), formatOwnerConfig());
    SqliteFixture.createCatalog(
        root.resolve("peers/bonn"), schemaSql, "tables: all\nmirror_capacity: 1GB");
    Files.writeString(
        Files.createDirectories(root.resolve("mappings")).resolve("weimar_to_bonn.sql"),
        """
        INSERT INTO bonn.letter (title) SELECT title FROM weimar.letter;
        INSERT INTO bonn.letter (title) SELECT title FROM weimar.public_note;
        """);
    cluster = new TestCluster(NetworkDirectory.scanDirectory(root), directory.resolve("state"));
    new ClusterInitializer(
            cluster.getNetwork(), cluster.getStateDirectory(), new RoleCounts(1, 0, 0))
        .initializeLoopback(TestPorts.allocatePorts(4));
    ownerState = Path.of(cluster.getPeer("weimar").stateDir());
    voter = startPeer("bonn");
    startOwner();
    waitUntil("bonn serves", () -> voter.getPhase().isServing());
  }

  private String formatOwnerConfig() {
    return "tables: [letter]\n%sviews:\n  public_note: SELECT title FROM note WHERE title NOT IN (%s)\n"
        .formatted(settings, String.join(", ", hiddenNotes));
  }

  private Peer startPeer(String name) throws IOException {
    return new Peer(
        new StateDirectory(Path.of(cluster.getPeer(name).stateDir())),
        cluster.getNetwork().getPeerConfigFile(name),
        DispatchMode.AUTO);
  }

  /** Returns once weimar has published all that it publishes without a command. */
  private void startOwner() throws IOException {
    owner = startPeer("weimar");
    waitUntil(
        "weimar has no publish due after " + history,
        () -> {
          if (!owner.getPhase().isServing()) {
            return false;
          }
          JsonNode next =
              cluster.getClient("weimar").getJson("/v1/publish").path("next_publish_at");
          return next.isNull()
              || Instant.parse(next.asText()).isAfter(Instant.now().plusSeconds(60));
        });
  }

  private void publishSnapshot() throws IOException {
    cluster.getClient("weimar").postJson("/v1/publish", Map.of());
    assertThat(listTitles())
        .as("%s", history)
        .hasSize(2 * ROUND_COUNT - withdrawnTitles.size())
        .doesNotContainAnyElementsOf(withdrawnTitles);
  }

  private List<String> listTitles() throws IOException {
    return cluster
        .runQuery("bonn", "SELECT title FROM letter", List.of())
        .path("rows")
        .valueStream()
        .map(row -> row.path(0).asText())
        .toList();
  }
}
