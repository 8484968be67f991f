package org.peerquery.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.peerquery.Polling.waitUntil;
import static org.peerquery.cli.CommandResult.runCommand;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.reference.NetworkDirectory;
import org.peerquery.storage.SqliteFixture;
import org.peerquery.storage.config.Publishing;

/** bonn is live, asks, and is the only voter. weimar changes how and what it publishes. */
final class PublishClusterTest {
  private static final String MANUAL = "publish: snapshot\nrefresh: manual";
  private static final String EVERY_SECOND = "publish: snapshot\nrefresh: 1s";

  @TempDir Path directory;
  private TestCluster cluster;

  @BeforeEach
  void startCluster() throws Exception {
    createPeer("bonn", "CREATE TABLE letter (title TEXT); INSERT INTO letter VALUES ('own')", "");
    createPeer(
        "weimar", "CREATE TABLE letter (title TEXT); INSERT INTO letter VALUES ('first')", MANUAL);
    Files.writeString(
        Files.createDirectory(directory.resolve("network/mappings")).resolve("weimar_to_bonn.sql"),
        "INSERT INTO bonn.letter (title) SELECT l.title FROM weimar.letter l;");
    cluster =
        TestCluster.startCluster(
            NetworkDirectory.scanDirectory(directory.resolve("network")),
            directory.resolve("state"),
            new RoleCounts(1, 0, 0));
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void answersFollowTheAcknowledgedPublishes() throws Exception {
    checkRowsChangeOnlyWithAPublish();
    checkLayoutChangesOnlyWithAPublish();
    checkFailedPublishKeepsTheSnapshot();
    checkRestoredStateSuspendsTheRefresh();
    checkChangedConfigIsPublishedAtTheStart();
    checkSwitchToLive();
  }

  @Test
  void publishDefaultsChangeOnlyWhileNoPeerRuns() throws Exception {
    Path state = directory.resolve("state");
    PublishDefaults snapshots = new PublishDefaults(Publishing.Mode.SNAPSHOT, 0);
    assertThatThrownBy(() -> ClusterFile.savePublishDefaults(state, snapshots))
        .hasMessageContaining("cluster down");
    assertThat(ClusterFile.readFile(state).publishDefaults()).isNull();
    ClusterFile.savePublishDefaults(state, new PublishDefaults(Publishing.Mode.LIVE, 0));

    cluster.stopPeer("weimar");
    cluster.stopPeer("bonn");
    ClusterFile.savePublishDefaults(state, snapshots);
    assertThat(ClusterFile.readFile(state).publishDefaults()).isEqualTo(snapshots);
  }

  @Test
  void removedTablesAndEditedViewsAreWithdrawnWithoutAPublish() throws Exception {
    SqliteFixture.executeSql(
        resolveDatabase(),
        "CREATE TABLE donor (name TEXT); CREATE TABLE loan (name TEXT); CREATE TABLE visitor (name TEXT)");
    cluster.getClient("weimar").postJson("/v1/layout/accept", Map.of());
    restartWeimar(
        MANUAL
            + "\nviews: {edited: SELECT title FROM letter, removed: SELECT title FROM letter, kept: SELECT title FROM letter}");
    publishSnapshot();
    setTitle("unpublished");

    restartWeimar(
        MANUAL
            + "\nviews: {edited: SELECT title FROM letter WHERE 0, kept: SELECT title FROM letter}");
    assertThat(listTables()).containsExactly("donor", "kept", "letter", "loan", "visitor");
    restartWeimar("[Letter, loan, visitor]", MANUAL);
    assertThat(listTables()).containsExactly("letter", "loan", "visitor");

    Files.delete(resolveDatabase().resolve("catalog.db"));
    restartWeimar("[letter, loan]", "publish: snapshot");
    assertThat(listTables()).containsExactly("letter", "loan");
    assertThat(readStatus().path("problem").asText()).contains("Cannot read the database");

    cluster.stopPeer("weimar");
    Files.delete(Path.of(cluster.getPeer("weimar").stateDir(), "publish.state"));
    restartWeimar("[letter]", "publish: snapshot");
    assertThat(listTables()).containsExactly("letter");
    assertThat(readStatus().path("problem").asText()).contains("after a restore");
    assertThat(readTitle()).isEqualTo("first");
  }

  @Test
  void memberWithoutItsSnapshotIsNotReadyUntilItPublishes() throws Exception {
    String fileName = publishSnapshot().path("snapshot_id").asText() + ".db";
    ClusterFile.Peer weimar = cluster.getPeer("weimar");
    Files.delete(Path.of(weimar.stateDir(), "snapshots", fileName));
    restartWeimar(MANUAL);

    assertThatThrownBy(() -> cluster.getClient("weimar").getJson("/ready"))
        .hasMessageContaining("snapshot_missing");
    var status = runCommand("status", "--url", weimar.url(), "--token", weimar.queryToken());
    assertThat(status.exitStatus()).isEqualTo(3);
    assertThat(status.out()).contains("peer publish").doesNotContain("copies at weimar");
    waitUntil(
        "the network status has a warning",
        () ->
            cluster
                .getClient("bonn")
                .getJson("/v1/network/status")
                .path("warnings")
                .toString()
                .contains("members without their snapshot: weimar"));

    publishSnapshot();
    assertThat(cluster.getClient("weimar").getJson("/ready").path("status").asText())
        .isEqualTo("ready");
  }

  @Test
  void heapDoesNotLimitTheRecordsOfATableWithoutAKey() throws Exception {
    restartWeimarWithSmallHeap();
    SqliteFixture.executeSql(
        resolveDatabase(),
        """
        WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 400000)
        INSERT INTO letter SELECT 't' || i FROM n;
        INSERT INTO letter VALUES ('first');
        """);
    publishSnapshot();
    String sql = "SELECT title, RECORD_ID(l) FROM letter l WHERE UPPER(title) = 'FIRST'";
    JsonNode answer =
        cluster.getClient("bonn").postJson("/v1/query", Map.of("sql", sql, "timeout_ms", 120_000));
    assertThat(answer.path("status").asText()).as("%s", answer).isEqualTo("complete");
    assertThat(answer.path("rows")).hasSize(2);
  }

  @Test
  void hugeTextsArePublishedOrRefusedWithoutACrash() throws Exception {
    restartWeimarWithSmallHeap();
    SqliteFixture.executeSql(
        resolveDatabase(),
        """
        ALTER TABLE letter ADD body TEXT; ALTER TABLE letter ADD note TEXT;
        WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 1100000)
        UPDATE letter SET body = (SELECT group_concat(printf('%x', i), ' ') FROM n);
        """);
    cluster.getClient("weimar").postJson("/v1/layout/accept", Map.of());
    publishSnapshot();

    checkPublishIsRefused("UPDATE letter SET note = body");
    checkPublishIsRefused(formatWideRowSql(4, 2_500_000, '漢'));
    checkPublishIsRefused(formatWideRowSql(24, 7_000_000, 'a'));
  }

  @Test
  void editedViewsAreWithdrawnAfterTheLossOfThePublishLog() throws Exception {
    restartWeimar(
        MANUAL
            + "\nviews: {edited: SELECT title FROM letter, removed: SELECT title FROM letter, kept: SELECT title FROM letter}");
    publishSnapshot();
    cluster.stopPeer("weimar");
    Files.delete(Path.of(cluster.getPeer("weimar").stateDir(), "publish.state"));

    restartWeimar(
        MANUAL
            + "\nviews: {edited: SELECT title FROM letter WHERE 0, kept: SELECT title FROM letter}");
    assertThat(listTables()).containsExactly("kept", "letter");
    restartWeimar(MANUAL);
    assertThat(listTables()).containsExactly("letter");
  }

  @Test
  void ownerThatCannotStoreItsSnapshotWithdrawsARemovedTable() throws Exception {
    cluster.stopPeer("bonn");
    Files.writeString(
        directory.resolve("network/peers/bonn/peer.yaml"), "tables: all\nmirror_capacity: 1GB");
    cluster.startPeer("bonn");
    String settings = MANUAL + "\nmirrors: [bonn]\nviews: {kept: SELECT title FROM letter}";
    restartWeimar(settings);
    waitUntil("bonn has a copy", () -> !publishSnapshot().path("mirrors").isEmpty());
    cluster.stopPeer("weimar");
    Path snapshotDirectory = Path.of(cluster.getPeer("weimar").stateDir(), "snapshots");
    Files.move(snapshotDirectory, directory.resolve("lost"));
    Files.createSymbolicLink(snapshotDirectory, directory.resolve("unmounted"));

    restartWeimar("[]", settings);

    waitUntil("the table is withdrawn", () -> listTables().equals(List.of("kept")));
    Files.delete(snapshotDirectory);
    restartWeimar(settings);
    publishSnapshot();
    assertThat(readTitle()).isEqualTo("first");
  }

  private void checkPublishIsRefused(String changeSql) throws Exception {
    SqliteFixture.executeSql(resolveDatabase(), changeSql);
    cluster.getClient("weimar").postJson("/v1/layout/accept", Map.of());
    assertThatThrownBy(this::publishSnapshot).hasMessageContaining("raise -Xmx");
    assertThat(readTitle()).isEqualTo("first");
  }

  /** Makes one row of {@code columnCount} generated texts the only huge one. */
  private static String formatWideRowSql(int columnCount, int textLength, char character) {
    String columns =
        IntStream.range(0, columnCount)
            .mapToObj(
                index -> ", c%d TEXT AS (printf('%%.%dc', seed))".formatted(index, textLength))
            .collect(Collectors.joining());
    return """
        UPDATE letter SET body = NULL, note = NULL; DROP TABLE IF EXISTS wide;
        CREATE TABLE wide (seed TEXT%s); INSERT INTO wide VALUES ('%s');
        """
        .formatted(columns, character);
  }

  private void checkRowsChangeOnlyWithAPublish() throws Exception {
    JsonNode first = publishSnapshot();
    JsonNode unchanged = publishSnapshot();
    assertThat(unchanged.path("snapshot_id")).isEqualTo(first.path("snapshot_id"));
    assertThat(unchanged.path("data_version").asLong())
        .isGreaterThan(first.path("data_version").asLong());

    setTitle("second");
    assertThat(readTitle()).isEqualTo("first");
    ClusterFile.Peer weimar = cluster.getPeer("weimar");
    assertThat(
            runCommand("peer", "publish", "--url", weimar.url(), "--token", weimar.queryToken())
                .exitStatus())
        .isNotZero();
    assertThat(
            runCommand("peer", "publish", "--url", weimar.url(), "--token", weimar.adminToken())
                .out())
        .matches("published snapshot [0-9a-f]{16} as data version \\d+; mirrors: none\\R");
    assertThat(readTitle()).isEqualTo("second");
  }

  private void checkLayoutChangesOnlyWithAPublish() throws Exception {
    SqliteFixture.executeSql(resolveDatabase(), "ALTER TABLE letter ADD COLUMN place TEXT");
    cluster.getClient("weimar").postJson("/v1/layout/accept", Map.of());
    assertThat(cluster.getClient("bonn").getJson("/v1/peers/weimar").toString())
        .doesNotContain("place");
    assertThat(readTitle()).isEqualTo("second");
    publishSnapshot();
    assertThat(cluster.getClient("bonn").getJson("/v1/peers/weimar").toString()).contains("place");
    assertThat(readTitle()).isEqualTo("second");
  }

  private void checkFailedPublishKeepsTheSnapshot() throws Exception {
    Path file = resolveDatabase().resolve("catalog.db");
    Path moved = Files.move(file, directory.resolve("moved.db"));
    assertThatThrownBy(this::publishSnapshot).hasMessageContaining("Cannot read the database");
    cluster.killPeer("weimar");
    cluster.startPeer("weimar");
    assertThat(readTitle()).isEqualTo("second");
    Files.move(moved, file);
  }

  private void checkRestoredStateSuspendsTheRefresh() throws Exception {
    Path logFile = Path.of(cluster.getPeer("weimar").stateDir(), "publish.state");
    byte[] backup = Files.readAllBytes(logFile);
    setTitle("third");
    publishSnapshot();
    cluster.killPeer("weimar");
    Files.write(logFile, backup);
    setTitle("withdrawn");
    restartWeimar(EVERY_SECOND);
    waitUntil("the refresh is suspended", () -> readStatus().hasNonNull("problem"));
    assertThat(readStatus().path("next_publish_at").isNull()).isTrue();
    assertThat(readTitle()).isEqualTo("third");

    setTitle("fourth");
    publishSnapshot();
    setTitle("fifth");
    waitUntil("the refresh has resumed", () -> readTitle().equals("fifth"));
  }

  private void checkChangedConfigIsPublishedAtTheStart() throws Exception {
    restartWeimar("publish: snapshot\nviews: {private_note: SELECT title FROM letter}");
    publishSnapshot();
    assertThat(cluster.getClient("bonn").getJson("/v1/peers/weimar").toString())
        .contains("private_note");

    setTitle("exported");
    restartWeimar("publish: snapshot");
    // A withdrawal alone would remove the view too, but export no row.
    waitUntil("the start has published", () -> readTitle().equals("exported"));
    waitUntil(
        "the view is withdrawn",
        () ->
            !cluster
                .getClient("bonn")
                .getJson("/v1/peers/weimar")
                .toString()
                .contains("private_note"));
  }

  private void checkSwitchToLive() throws Exception {
    restartWeimar("publish: live");
    waitUntil(
        "weimar is live",
        () -> !cluster.getClient("bonn").getJson("/v1/peers/weimar").hasNonNull("snapshot"));
    setTitle("sixth");
    assertThat(readTitle()).isEqualTo("sixth");
  }

  /** Returns weimar's one title, from a complete answer. */
  private String readTitle() throws IOException {
    JsonNode answer =
        cluster.runQuery("bonn", "SELECT title FROM letter WHERE title <> 'own'", List.of());
    assertThat(answer.path("status").asText()).as("%s", answer).isEqualTo("complete");
    assertThat(answer.path("rows")).hasSize(1);
    return answer.path("rows").path(0).path(0).asText();
  }

  private JsonNode publishSnapshot() throws IOException {
    return cluster.getClient("weimar").postJson("/v1/publish", Map.of());
  }

  private JsonNode readStatus() throws IOException {
    return cluster.getClient("weimar").getJson("/v1/publish");
  }

  private void setTitle(String title) throws SQLException {
    SqliteFixture.executeSql(resolveDatabase(), "UPDATE letter SET title = '" + title + "'");
  }

  private List<String> listTables() throws IOException {
    return cluster
        .getClient("bonn")
        .getJson("/v1/peers/weimar")
        .path("tables")
        .valueStream()
        .map(table -> table.path("name").asText())
        .toList();
  }

  private void restartWeimarWithSmallHeap() throws Exception {
    cluster.stopPeer("weimar");
    try (Cluster launcher = new Cluster(cluster.getStateDirectory(), _ -> {})) {
      launcher.startAll(cluster.getNetwork(), null, List.of("all=-Xmx128m"));
    }
  }

  private void restartWeimar(String settings) throws Exception {
    restartWeimar("all", settings);
  }

  private void restartWeimar(String tables, String settings) throws Exception {
    cluster.stopPeer("weimar");
    Files.writeString(
        resolveDatabase().resolve("peer.yaml"), "tables: " + tables + "\n" + settings);
    cluster.startPeer("weimar");
    waitUntil(
        "weimar has started",
        () ->
            !cluster
                .getClient("weimar")
                .getJson("/v1/status")
                .path("phase")
                .asText()
                .matches("waiting_for_registry|warming_up|publishing"));
  }

  private void createPeer(String name, String sql, String settings) throws Exception {
    SqliteFixture.createCatalog(
        directory.resolve("network/peers/" + name), sql, "tables: all\n" + settings);
  }

  private Path resolveDatabase() {
    return directory.resolve("network/peers/weimar");
  }
}
