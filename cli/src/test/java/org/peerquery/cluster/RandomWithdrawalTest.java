package org.peerquery.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.peerquery.Polling.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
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
 * Members withdraw tables, rows of views and code rows while the only voter, aachen, is up or down.
 * bonn asks. weimar publishes snapshots, which bonn mirrors. The rows of leaf pass through the code
 * table of hub. The expected rows come from the sets in this class.
 */
final class RandomWithdrawalTest {
  private static final int STEP_COUNT = Integer.getInteger("withdrawalStepCount", 8);
  private static final String TITLES_SQL = "SELECT title FROM letter";
  private static final String KINDS_SQL =
      "SELECT l.title, k.name FROM letter l JOIN kind k ON k.id = l.kind_id";
  private static final List<String> MEMBERS = List.of("aachen", "bonn", "hub", "leaf", "weimar");

  @TempDir Path directory;
  private final Map<String, Peer> runningPeers = new HashMap<>();
  private final List<String> history = new ArrayList<>();
  private final Set<String> publishedTables = new TreeSet<>(Set.of("table0", "table1"));
  private final Set<String> publishedNotes = new TreeSet<>(Set.of("note0", "note1"));
  private final Set<String> publishedLabels = new TreeSet<>(Set.of("label0", "label1"));
  private TestCluster cluster;

  @BeforeEach
  void startNetwork() throws Exception {
    SqliteFixture.createCatalog(resolveSource("aachen"), "CREATE TABLE t (v TEXT)", "tables: all");
    SqliteFixture.createCatalog(
        resolveSource("bonn"),
        """
        CREATE TABLE kind (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO kind VALUES (1, 'card');
        CREATE TABLE letter (title TEXT, kind_id INTEGER REFERENCES kind);
        """,
        "tables: all\ncode_tables: [kind]\nmirror_capacity: 1GB");
    SqliteFixture.createCatalog(
        resolveSource("hub"),
        """
        CREATE TABLE form (code TEXT, label TEXT); CREATE TABLE item (code TEXT);
        INSERT INTO form VALUES ('label0', 'label0'), ('label1', 'label1');
        """,
        "tables: all\ncode_tables: [form]");
    SqliteFixture.createCatalog(
        resolveSource("leaf"),
        "CREATE TABLE item (code TEXT); INSERT INTO item VALUES ('label0'), ('label1');",
        "tables: all");
    SqliteFixture.createCatalog(
        resolveSource("weimar"),
        """
        CREATE TABLE kept (title TEXT); INSERT INTO kept VALUES ('kept');
        CREATE TABLE table0 (title TEXT); INSERT INTO table0 VALUES ('table0');
        CREATE TABLE table1 (title TEXT); INSERT INTO table1 VALUES ('table1');
        CREATE TABLE note (title TEXT); INSERT INTO note VALUES ('note0'), ('note1');
        """,
        formatOwnerConfig());
    Path root = directory.resolve("network");
    Path mappings = Files.createDirectories(root.resolve("mappings"));
    StringBuilder ownerSql = new StringBuilder();
    for (String table : List.of("kept", "table0", "table1", "public_note")) {
      ownerSql.append(
          "INSERT INTO bonn.letter (title, kind_id) SELECT title, 1 FROM weimar." + table + ";\n");
    }
    Files.writeString(mappings.resolve("weimar_to_bonn.sql"), ownerSql);
    Files.writeString(
        mappings.resolve("leaf_to_hub.sql"), "INSERT INTO hub.item SELECT code FROM leaf.item");
    Files.writeString(
        mappings.resolve("hub_to_bonn.sql"),
        "INSERT INTO bonn.letter (title) SELECT f.label FROM hub.item i JOIN hub.form f ON f.code = i.code");
    cluster = new TestCluster(NetworkDirectory.scanDirectory(root), directory.resolve("state"));
    new ClusterInitializer(
            cluster.getNetwork(), cluster.getStateDirectory(), new RoleCounts(1, 0, 0))
        .initializeLoopback(TestPorts.allocatePorts(2 * MEMBERS.size()));
    for (String name : MEMBERS) {
      startPeer(name);
    }
    waitUntilCurrent();
  }

  @AfterEach
  void stopNetwork() {
    runningPeers.values().forEach(Peer::close);
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void answerHasNoWithdrawnRowAndListsEachMemberWhoseRowsItLacks(int seed) throws Exception {
    Random random = new Random(seed);
    for (int step = 0; step < STEP_COUNT; step++) {
      if (step % 4 == 1) {
        stopPeer("aachen");
      } else if (step % 4 == 0 && step > 0) {
        startPeer("aachen");
        waitUntilCurrent();
      }
      String member = editRandomMember(random);
      boolean hasMajority = runningPeers.containsKey("aachen");
      if (hasMajority) {
        waitUntil(member + " serves", () -> runningPeers.get(member).getPhase().isServing());
      }
      JsonNode answer = runQuery(TITLES_SQL);
      List<String> titles = listTitles(answer);
      assertThat(titles).as("%s", history).isSubsetOf(listPublishedTitles());
      if (hasMajority) {
        waitUntilCurrent();
        continue;
      }
      List<String> unreached = answer.path("unreached").findValuesAsText("peer");
      if (!unreached.contains("leaf")) {
        assertThat(titles).as("%s", history).containsAll(publishedLabels);
      }
      if (!unreached.contains("weimar")) {
        assertThat(titles).as("%s", history).containsAll(listOwnerTitles());
      }
    }
  }

  @Test
  void restartedMemberConfirmsNothingAndTheMemberBehindItIsUnreachable() throws Exception {
    stopPeer("aachen");
    assertThat(listTitles(runQuery(TITLES_SQL))).hasSameElementsAs(listPublishedTitles());

    stopPeer("hub");
    startPeer("hub");

    JsonNode answer = runQuery(TITLES_SQL);
    assertThat(listTitles(answer)).hasSameElementsAs(listOwnerTitles());
    assertThat(answer.path("unreached").findValuesAsText("peer")).containsExactly("hub", "leaf");
    assertThat(answer.path("unreached").findValuesAsText("reason")).containsOnly("unreachable");
    assertThat(answer.path("warnings").toString()).contains("'hub' has not confirmed");
  }

  @Test
  void memberThatHasSentItsLeaveConfirmsNothing() throws Exception {
    stopPeer("aachen");
    assertThatThrownBy(
            () ->
                cluster
                    .getClient("weimar")
                    .requestJson("DELETE", "/v1/peers/weimar?mappings=delete", ""))
        .hasMessageContaining("voter");

    assertThat(listTitles(runQuery(TITLES_SQL))).hasSameElementsAs(publishedLabels);
  }

  @Test
  void expulsionWarnsOnlyIfTheMemberHasNotConfirmedIt() throws Exception {
    stopPeer("leaf");

    assertThat(
            cluster
                .getClient("aachen")
                .requestJson("DELETE", "/v1/peers/leaf?mappings=delete", "")
                .toString())
        .contains("'leaf' has not confirmed its removal");
    assertThat(
            cluster
                .getClient("aachen")
                .requestJson("DELETE", "/v1/peers/weimar?mappings=delete", "")
                .toString())
        .doesNotContain("has not confirmed");
  }

  @Test
  void joinWithMissingCodeRowsOfTheAskerIsRefused() throws Exception {
    long version = runQuery(KINDS_SQL).path("version").asLong();
    stopPeer("aachen");
    assertThat(listTitles(runQuery(KINDS_SQL))).hasSameElementsAs(listOwnerTitles());

    SqliteFixture.executeSql(
        resolveSource("bonn"), "PRAGMA busy_timeout = 60000; UPDATE kind SET name = 'postcard'");
    waitUntil("bonn is unconfirmed", () -> !runQuery(TITLES_SQL).path("unreached").isEmpty());
    assertThat(listTitles(runQuery(TITLES_SQL))).hasSameElementsAs(listPublishedTitles());
    assertThatThrownBy(() -> runQuery(KINDS_SQL)).hasMessageContaining("code table 'kind'");

    startPeer("aachen");
    waitUntil(
        "the code row is saved", () -> runQuery(TITLES_SQL).path("version").asLong() > version);
    assertThatThrownBy(
            () ->
                cluster
                    .getClient("bonn")
                    .postJson(
                        "/v1/query",
                        Map.of("sql", KINDS_SQL, "version", version, "timeout_ms", 60_000)))
        .hasMessageContaining("name a later version");
  }

  /** Returns the name of the member, which it restarts. */
  private String editRandomMember(Random random) throws Exception {
    int kind = random.nextInt(3);
    String member = kind == 0 ? "hub" : "weimar";
    String name = List.of("label", "table", "note").get(kind) + random.nextInt(2);
    Set<String> published = List.of(publishedLabels, publishedTables, publishedNotes).get(kind);
    boolean isAdded = published.add(name);
    if (!isAdded) {
      published.remove(name);
    }
    history.add((isAdded ? "publish " : "withdraw ") + name);
    stopPeer(member);
    if (kind == 0) {
      SqliteFixture.executeSql(
          resolveSource(member),
          (isAdded
                  ? "INSERT INTO form VALUES ('%1$s', '%1$s')"
                  : "DELETE FROM form WHERE code = '%s'")
              .formatted(name));
    } else {
      Files.writeString(resolveSource(member).resolve("peer.yaml"), formatOwnerConfig());
    }
    startPeer(member);
    return member;
  }

  private String formatOwnerConfig() {
    return """
        tables: [kept, %s]
        views:
          public_note: SELECT title FROM note WHERE title IN ('%s')
        publish: snapshot
        mirrors: [bonn]
        """
        .formatted(String.join(", ", publishedTables), String.join("', '", publishedNotes));
  }

  private Set<String> listOwnerTitles() {
    Set<String> titles = new TreeSet<>(publishedTables);
    titles.addAll(publishedNotes);
    titles.add("kept");
    return titles;
  }

  private Set<String> listPublishedTitles() {
    Set<String> titles = listOwnerTitles();
    titles.addAll(publishedLabels);
    return titles;
  }

  private void waitUntilCurrent() throws IOException {
    waitUntil(
        "all serve", () -> runningPeers.values().stream().allMatch(p -> p.getPhase().isServing()));
    waitUntil(
        "the answer has exactly the published rows after " + history,
        () -> {
          JsonNode answer = runQuery(TITLES_SQL);
          return !answer.has("confirmed_at")
              && Set.copyOf(listTitles(answer)).equals(listPublishedTitles());
        });
  }

  private JsonNode runQuery(String sql) throws IOException {
    return cluster
        .getClient("bonn")
        .postJson(
            "/v1/query", Map.of("sql", sql, "timeout_ms", 10_000, "max_staleness_ms", 600_000));
  }

  private static List<String> listTitles(JsonNode answer) {
    return answer.path("rows").valueStream().map(row -> row.path(0).asText()).toList();
  }

  private Path resolveSource(String name) {
    return directory.resolve("network/peers").resolve(name);
  }

  private void startPeer(String name) throws IOException {
    history.add("start " + name);
    runningPeers.put(
        name,
        new Peer(
            new StateDirectory(Path.of(cluster.getPeer(name).stateDir())),
            cluster.getNetwork().getPeerConfigFile(name),
            DispatchMode.AUTO));
  }

  private void stopPeer(String name) {
    history.add("stop " + name);
    runningPeers.remove(name).close();
  }
}
