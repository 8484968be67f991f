package org.peerquery.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.peerquery.Polling.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.TestPorts;
import org.peerquery.cli.CommandResult;
import org.peerquery.cli.Main;
import org.peerquery.reference.NetworkDirectory;
import org.peerquery.storage.SqliteFixture;

/** weimar owns a snapshot that jena mirrors. bonn asks, and is the only voter. */
final class SnapshotFaultClusterTest {
  private static final String SCHEMA_SQL =
      "CREATE TABLE letter (title TEXT); CREATE TABLE note (title TEXT);";
  private static final String OWNER_SETTINGS =
      "publish: snapshot\nrefresh: manual\nmirrors: [jena]\n";
  private static final int TMPFS_BYTES = 1 << 20;

  @TempDir Path directory;
  private TestCluster cluster;

  @BeforeEach
  void createNetwork() throws Exception {
    Path root = directory.resolve("network");
    SqliteFixture.createCatalog(
        root.resolve("peers/weimar"),
        SCHEMA_SQL
            + "INSERT INTO letter VALUES (printf('%.300c', 'b')); INSERT INTO note VALUES ('x'), ('x')",
        "tables: all\n" + OWNER_SETTINGS);
    SqliteFixture.createCatalog(
        root.resolve("peers/jena"), SCHEMA_SQL, "tables: all\nmirror_capacity: 1GB");
    SqliteFixture.createCatalog(root.resolve("peers/bonn"), SCHEMA_SQL, "tables: all");
    Files.writeString(
        Files.createDirectories(root.resolve("mappings")).resolve("weimar_to_bonn.sql"),
        """
        INSERT INTO bonn.letter (title) SELECT title FROM weimar.letter;
        INSERT INTO bonn.note (title) SELECT title FROM weimar.note;
        """);
    cluster = new TestCluster(NetworkDirectory.scanDirectory(root), directory.resolve("state"));
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void ownerWithoutItsFileWithdrawsATableWhileItsMirrorIsDown() throws Exception {
    startCluster();
    cluster.killPeer("jena");
    cluster.killPeer("weimar");
    DemoNetwork.deleteTree(resolveSnapshots());
    Files.writeString(resolveOwner().resolve("peer.yaml"), "tables: [letter]\n" + OWNER_SETTINGS);

    cluster.startPeer("weimar");
    waitUntil(
        "the table is withdrawn",
        () -> cluster.getClient("bonn").getJson("/v1/peers/weimar").path("tables").size() == 1);
    cluster.killPeer("weimar");
    cluster.startPeer("jena");
    assertThat(runQuery("SELECT title FROM note").path("rows")).isEmpty();

    cluster.startPeer("weimar");
    waitUntil(
        "the mirror has returned the other table",
        () -> runQuery("SELECT title FROM letter").path("rows").size() == 1);
  }

  @Test
  void fullDiskAtTheOwnerOrTheMirrorLosesNoSnapshot() throws Exception {
    assumeTrue(runWithTmpfs(directory, List.of("true")) == 0, "a mount namespace is available");
    startCluster();
    Path ownerFiller = restartWithTmpfs("weimar", "snapshots").resolve("filler");
    publishToMirror();
    Path mirrorFiller = restartWithTmpfs("jena", "mirrors").resolve("filler");
    publishToMirror();
    SqliteFixture.executeSql(resolveOwner(), "INSERT INTO letter VALUES ('second')");

    fillDisk(ownerFiller);
    assertThatThrownBy(() -> cluster.getClient("weimar").postJson("/v1/publish", Map.of()))
        .hasMessageContaining("nothing was published");
    assertThat(runQuery("SELECT title FROM letter").path("rows")).hasSize(1);
    Files.delete(ownerFiller);

    fillDisk(mirrorFiller);
    assertThat(cluster.getClient("weimar").postJson("/v1/publish", Map.of()).path("mirrors"))
        .isEmpty();
    Files.delete(mirrorFiller);
    waitUntil(
        "jena catches up",
        () ->
            cluster.getClient("bonn").getJson("/v1/peers/weimar").at("/snapshot/mirrors").size()
                == 1);
    cluster.killPeer("weimar");
    waitUntil(
        "jena answers",
        () -> runQuery("SELECT title FROM letter WHERE title <> ''").path("rows").size() == 2);
  }

  @Test
  void clusterStartPublishesANewDiskUnderANameThatHasPublished() throws Exception {
    startCluster();
    cluster.stopPeer("weimar");
    cluster.getClient("bonn").requestJson("DELETE", "/v1/peers/weimar?mappings=keep", "");
    DemoNetwork.deleteTree(Path.of(cluster.getPeer("weimar").stateDir()));

    cluster.startPeer("weimar");

    assertThat(runQuery("SELECT title FROM letter").path("rows")).hasSize(1);
  }

  @Test
  void recoveredVoterPublishesOnlyOnCommand() throws Exception {
    Files.writeString(
        cluster.getNetwork().root().resolve("peers/bonn/peer.yaml"),
        "tables: all\npublish: snapshot\n");
    startCluster();
    cluster.stopPeer("bonn");

    CommandResult recovery =
        CommandResult.runCommand(
            "peer", "recover", "--state", cluster.getPeer("bonn").stateDir(), "--accept-data-loss");
    assertThat(recovery.exitStatus()).as(recovery.err()).isZero();
    cluster.startPeer("bonn");

    waitUntil(
        "the refresh is suspended",
        () ->
            cluster
                .getClient("bonn")
                .getJson("/v1/publish")
                .path("problem")
                .asText()
                .contains("nothing is published by itself"));
    assertThat(runQuery("SELECT title FROM letter").path("unreached").findValuesAsText("peer"))
        .contains("bonn");
    cluster.getClient("bonn").postJson("/v1/publish", Map.of());
    assertThat(runQuery("SELECT title FROM letter").path("unreached").findValuesAsText("peer"))
        .doesNotContain("bonn");
  }

  @Test
  void memberThatIsRestoredWithTheVoterPublishesOnlyOnCommand() throws Exception {
    Files.writeString(
        resolveOwner().resolve("peer.yaml"), "tables: all\npublish: snapshot\nmirrors: [jena]\n");
    startCluster();
    List<String> names = List.of("weimar", "bonn");
    cluster.stopPeer("jena");
    for (String name : names) {
      cluster.stopPeer(name);
      CopiedClusterTest.copyTree(
          Path.of(cluster.getPeer(name).stateDir()), directory.resolve(name));
    }
    cluster.startPeer("bonn");
    cluster.startPeer("weimar");
    SqliteFixture.executeSql(resolveOwner(), "DELETE FROM note");
    cluster.getClient("weimar").postJson("/v1/publish", Map.of());

    for (String name : names) {
      cluster.stopPeer(name);
      Path state = Path.of(cluster.getPeer(name).stateDir());
      DemoNetwork.deleteTree(state);
      CopiedClusterTest.copyTree(directory.resolve(name), state);
    }
    SqliteFixture.executeSql(resolveOwner(), "INSERT INTO note VALUES ('x'), ('x')");
    CommandResult recovery =
        CommandResult.runCommand(
            "peer", "recover", "--state", cluster.getPeer("bonn").stateDir(), "--accept-data-loss");
    assertThat(recovery.exitStatus()).as(recovery.err()).isZero();
    cluster.startPeer("bonn");
    cluster.startPeer("weimar");

    waitUntil(
        "weimar has published or suspended its refresh",
        () ->
            !runQuery("SELECT title FROM note").path("rows").isEmpty()
                || cluster
                    .getClient("weimar")
                    .getJson("/v1/publish")
                    .toString()
                    .contains("nothing is published by itself"));
    assertThat(runQuery("SELECT title FROM note").path("rows")).isEmpty();
  }

  private static void fillDisk(Path file) {
    assertThatThrownBy(() -> Files.write(file, new byte[2 * TMPFS_BYTES]))
        .isInstanceOf(IOException.class);
  }

  /**
   * Mounts an empty tmpfs on the peer's {@code subdirectory}, and returns its path for this
   * process.
   */
  private Path restartWithTmpfs(String name, String subdirectory) throws Exception {
    cluster.stopPeer(name);
    Path mountPoint = Path.of(cluster.getPeer(name).stateDir(), subdirectory);
    List<String> command =
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-cp",
            System.getProperty("java.class.path"),
            Main.class.getName(),
            "cluster",
            "start",
            name,
            "--state",
            cluster.getStateDirectory().toString());
    assertThat(runWithTmpfs(mountPoint, command)).isZero();
    return Path.of("/proc/" + cluster.getPeer(name).pid() + "/root" + mountPoint);
  }

  /** Returns the exit status of {@code command} in a mount namespace of its own. */
  private static int runWithTmpfs(Path mountPoint, List<String> command) throws Exception {
    ProcessBuilder builder =
        new ProcessBuilder(
            "env",
            "unshare",
            "-Urm",
            "sh",
            "-c",
            "mount -t tmpfs -o size=" + TMPFS_BYTES + " tmpfs \"$0\" && exec \"$@\"",
            mountPoint.toString());
    builder.command().addAll(command);
    return builder
        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
        .redirectError(ProcessBuilder.Redirect.INHERIT)
        .start()
        .waitFor();
  }

  private void startCluster() throws Exception {
    new ClusterInitializer(
            cluster.getNetwork(), cluster.getStateDirectory(), new RoleCounts(1, 0, 0))
        .initializeLoopback(TestPorts.allocatePorts(6));
    cluster.startAll();
    publishToMirror();
  }

  private void publishToMirror() throws Exception {
    waitUntil(
        "jena has the snapshot",
        () ->
            cluster.getClient("weimar").postJson("/v1/publish", Map.of()).path("mirrors").size()
                == 1);
  }

  private JsonNode runQuery(String sql) throws IOException {
    return cluster.runQuery("bonn", sql, List.of());
  }

  private Path resolveOwner() {
    return cluster.getNetwork().root().resolve("peers/weimar");
  }

  private Path resolveSnapshots() throws IOException {
    return Path.of(cluster.getPeer("weimar").stateDir()).resolve("snapshots");
  }
}
