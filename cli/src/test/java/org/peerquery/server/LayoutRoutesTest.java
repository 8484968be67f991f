package org.peerquery.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.peerquery.Polling.waitUntil;
import static org.peerquery.cli.CommandResult.runCommand;
import static org.peerquery.storage.SqliteFixture.executeSql;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.peerquery.cli.CommandResult;
import org.peerquery.cluster.ClusterFile;
import org.peerquery.cluster.RoleCounts;
import org.peerquery.cluster.TestCluster;
import org.peerquery.reference.NetworkDirectory;
import org.peerquery.storage.SqliteFixture;

class LayoutRoutesTest {
  @TempDir Path directory;

  private static CommandResult runAsAdmin(TestCluster cluster, Object... arguments)
      throws Exception {
    ClusterFile.Peer peer = cluster.getPeer("jena");
    return runCommand(
        Stream.concat(
                Stream.of(arguments), Stream.of("--url", peer.url(), "--token", peer.adminToken()))
            .toArray());
  }

  private TestCluster startCluster(RoleCounts roleCounts) throws Exception {
    return TestCluster.startCluster(
        NetworkDirectory.scanDirectory(directory.resolve("network")),
        directory.resolve("state"),
        roleCounts);
  }

  private static List<String> listNames(TestCluster cluster) throws Exception {
    return cluster
        .getClient("jena")
        .getJson("/v1/peers/jena")
        .path("tables")
        .findValuesAsText("name");
  }

  @Test
  void restoredOrLostFileChangesNothingThatIsAccepted() throws Exception {
    Path peerDirectory = Files.createDirectories(directory.resolve("network/peers/jena"));
    Files.createDirectories(directory.resolve("network/mappings"));
    executeSql(
        peerDirectory,
        "CREATE TABLE letter (title TEXT); CREATE TABLE person (surname TEXT); CREATE TABLE place (city TEXT)");
    Path configFile =
        Files.writeString(
            peerDirectory.resolve("peer.yaml"),
            "tables: [letter]\nviews: {place: SELECT city FROM place}");
    try (TestCluster cluster = startCluster(RoleCounts.AUTOMATIC)) {
      Path acceptedFile = Path.of(cluster.getPeer("jena").stateDir(), "accepted-layout.json");
      byte[] backup = Files.readAllBytes(acceptedFile);
      executeSql(peerDirectory, "ALTER TABLE letter ADD subject TEXT");
      runAsAdmin(cluster, "peer", "accept-layout");
      cluster.stopAll();
      Files.writeString(configFile, "tables: [letter, person, place]");
      cluster.startAll();
      List<String> expected =
          List.of("letter", "title", "subject", "person", "surname", "place", "city");
      assertThat(listNames(cluster)).isEqualTo(expected);

      cluster.stopAll();
      executeSql(
          peerDirectory,
          "ALTER TABLE person ADD private_note TEXT; ALTER TABLE place ADD private_note TEXT");
      Files.write(acceptedFile, backup);
      cluster.startAll();
      assertThat(listNames(cluster)).isEqualTo(expected);

      executeSql(peerDirectory, "ALTER TABLE letter RENAME subject TO topic");
      waitUntil(
          "the layout lacks the renamed column", () -> !listNames(cluster).contains("subject"));
      cluster.stopAll();
      executeSql(peerDirectory, "ALTER TABLE letter RENAME topic TO subject");
      Files.delete(acceptedFile);
      cluster.startAll();
      assertThat(listNames(cluster)).isEqualTo(expected);
    }
  }

  @Test
  void showsNoTableUntilTheSavedLayoutIsRead() throws Exception {
    Files.createDirectories(directory.resolve("network/mappings"));
    for (String name : List.of("bonn", "jena")) {
      SqliteFixture.createCatalog(
          directory.resolve("network/peers/" + name),
          "CREATE TABLE letter (title TEXT)",
          "tables: all");
    }
    try (TestCluster cluster = startCluster(new RoleCounts(1, 0, 0))) {
      cluster.stopAll();
      Files.delete(Path.of(cluster.getPeer("jena").stateDir(), "accepted-layout.json"));
      cluster.startPeer("jena");

      assertThatThrownBy(() -> cluster.getClient("jena").getJson("/v1/layout/status"))
          .hasMessageContaining("has not read its saved layout");
    }
  }

  @Test
  void publishesDeclarationsAndOnlyAcceptedColumns() throws Exception {
    Path peerDirectory = Files.createDirectories(directory.resolve("network/peers/jena"));
    Files.createDirectories(directory.resolve("network/mappings"));
    executeSql(
        peerDirectory,
        """
        CREATE TABLE role (label TEXT);
        CREATE TABLE unit (code TEXT PRIMARY KEY, year INTEGER);
        INSERT INTO role VALUES ('sender');
        INSERT INTO unit VALUES ('A 1', 'c. 1799'), ('A 2', 1800), ('A 3', '');
        """);
    Files.writeString(
        peerDirectory.resolve("peer.yaml"),
        "tables: all\ncode_tables: [role]\npeer_scoped: [unit.code]\ndefaults: {unit.year: 0}\nlinks: {unit: 'https://example.org/{code}'}");
    try (TestCluster cluster = startCluster(RoleCounts.AUTOMATIC)) {
      OpenApiChecker checker = new OpenApiChecker(cluster.getClient("jena"));
      checker.checkCall("GET", "/v1/peers/{name}", "jena", "", 200);
      checker.checkCall("GET", "/v1/layout/status", "", "", 200);
      assertThat(runAsAdmin(cluster, "layout").out())
          .contains(
              "primary key, peer-scoped", "default 0", "https://example.org/{code}", "sender");

      executeSql(
          peerDirectory, "ALTER TABLE unit ADD donor TEXT; INSERT INTO role VALUES ('scribe')");
      waitUntil(
          "the new code row is published",
          () -> runAsAdmin(cluster, "layout").out().contains("scribe"));
      assertThat(runAsAdmin(cluster, "status").out()).contains("unit.donor", "1 (1 in unit.year)");
      var queryClient =
          cluster
              .getClient("jena")
              .withPeer(cluster.getPeer("jena").url(), cluster.getPeer("jena").queryToken());
      assertThat(queryClient.requestText("GET", "/v1/layout/status", "")).doesNotContain("donor");
      Path movedFile =
          Files.move(peerDirectory.resolve("catalog.db"), directory.resolve("moved.db"));
      assertThatThrownBy(() -> queryClient.requestText("GET", "/v1/layout/status", ""))
          .hasMessageContaining("database")
          .hasMessageNotContaining("catalog.db");
      Files.move(movedFile, peerDirectory.resolve("catalog.db"));

      // The previous release has no such file, so the layout in the registry counts as accepted.
      cluster.stopPeer("jena");
      Files.delete(Path.of(cluster.getPeer("jena").stateDir().toString(), "accepted-layout.json"));
      cluster.startPeer("jena");
      assertThat(listNames(cluster)).containsExactly("role", "label", "unit", "code", "year");
      cluster.stopPeer("jena");
      cluster.startPeer("jena");
      assertThat(listNames(cluster)).doesNotContain("donor");

      assertThat(runAsAdmin(cluster, "peer", "accept-layout").out())
          .contains("accepted unit.donor");
      assertThat(cluster.runQuery("jena", "SELECT code, donor FROM unit", List.of()).path("rows"))
          .hasSize(3);
    }
  }

  @Test
  void lostFileWithholdsAReboundViewUntilItIsAccepted() throws Exception {
    Path peerDirectory = Files.createDirectories(directory.resolve("network/peers/jena"));
    Files.createDirectories(directory.resolve("network/mappings"));
    executeSql(peerDirectory, "CREATE TABLE letter (title TEXT); CREATE TABLE loan (due TEXT)");
    Files.writeString(
        peerDirectory.resolve("peer.yaml"),
        """
        tables: [loan]
        views:
          plain: SELECT * FROM letter
          lent: SELECT (SELECT title FROM loan) AS title FROM letter
        """);
    try (TestCluster cluster = startCluster(RoleCounts.AUTOMATIC)) {
      cluster.stopAll();
      Files.delete(Path.of(cluster.getPeer("jena").stateDir(), "accepted-layout.json"));
      executeSql(peerDirectory, "ALTER TABLE loan ADD title TEXT");
      cluster.startAll();
      assertThat(listNames(cluster)).containsExactly("loan", "due", "plain", "title");

      assertThat(runAsAdmin(cluster, "peer", "accept-layout", "loan").err())
          .contains("`loan` is not a withheld view");
      assertThat(runAsAdmin(cluster, "peer", "accept-layout", "lent").out())
          .contains("accepted lent.title;");
      assertThat(listNames(cluster))
          .containsExactly("lent", "title", "loan", "due", "plain", "title");
    }
  }

  @Test
  void checksALayoutAgainstTheSavedMeaningOfABrokenRule() throws Exception {
    String table = "CREATE TABLE letter (sender TEXT, addressee TEXT)";
    for (String path : List.of("network/peers/bonn", "network/peers/jena", "restored")) {
      SqliteFixture.createCatalog(directory.resolve(path), table, "tables: all");
    }
    Files.writeString(
        Files.createDirectories(directory.resolve("network/mappings")).resolve("link.sql"),
        "INSERT INTO bonn.letter SELECT * FROM jena.letter");
    try (TestCluster cluster = startCluster(new RoleCounts(1, 0, 0))) {
      Path reordered = directory.resolve("network/peers/jena");
      executeSql(
          reordered,
          "BEGIN; DROP TABLE letter; CREATE TABLE letter (addressee TEXT, sender TEXT); COMMIT");
      waitUntil(
          "the layout is reordered",
          () -> listNames(cluster).equals(List.of("letter", "addressee", "sender")));

      assertThat(
              runAsAdmin(cluster, "peer", "check-layout", directory.resolve("restored/peer.yaml"))
                  .out())
          .contains("with broken rules: 0");
      assertThat(runAsAdmin(cluster, "peer", "check-layout", reordered.resolve("peer.yaml")).out())
          .contains("with broken rules: 1");
    }
  }

  @Test
  @ExpectedToFail("check-layout ignores accepted-layout.json, so it withholds no view")
  void layoutCheckReportsTheRuleOfAViewThatWouldBeWithheld() throws Exception {
    String tables =
        "CREATE TABLE item (id INTEGER, title TEXT); CREATE TABLE embargo (item_id INTEGER)";
    String config =
        """
        tables: [embargo]
        views:
          letter: SELECT title FROM item WHERE NOT EXISTS (SELECT * FROM embargo e WHERE e.item_id = item.id)
        """;
    Path owner = directory.resolve("network/peers/jena");
    Path planned = directory.resolve("planned");
    SqliteFixture.createCatalog(owner, tables, config);
    SqliteFixture.createCatalog(planned, tables, config);
    SqliteFixture.createCatalog(
        directory.resolve("network/peers/bonn"), "CREATE TABLE letter (title TEXT)", "tables: all");
    writeMapping("to_bonn", "INSERT INTO bonn.letter SELECT title FROM jena.letter");
    try (TestCluster cluster = startCluster(new RoleCounts(1, 0, 0))) {
      String changeSql = "ALTER TABLE item ADD shelf TEXT";
      executeSql(planned, changeSql);
      CommandResult check =
          runAsAdmin(cluster, "peer", "check-layout", planned.resolve("peer.yaml"));
      executeSql(owner, changeSql);
      waitUntil("the view is withheld", () -> !listNames(cluster).contains("letter"));

      assertThat(check.out()).contains("with broken rules: 1");
    }
  }

  @Test
  @ExpectedToFail("check-layout reads the baseline layouts by a version that is no longer retained")
  void layoutCheckAcceptsARepairAfterHistoryCompaction() throws Exception {
    createLinkedCatalogs();
    try (TestCluster cluster = startCluster(new RoleCounts(1, 0, 0))) {
      breakMappingIntoJena(cluster);
      // Over 16 MiB of replaced texts make the registry drop the version before the break.
      for (int index = 0; index < 70; index++) {
        cluster
            .getClient("bonn")
            .putMapping(
                "to_bonn",
                "INSERT INTO bonn.note SELECT title FROM jena.note -- "
                    + index
                    + "x".repeat(250_000));
      }

      assertThat(
              runAsAdmin(cluster, "peer", "check-layout", directory.resolve("restored/peer.yaml"))
                  .out())
          .contains("with broken rules: 0");
    }
  }

  @Test
  @ExpectedToFail("apply compares only the texts, and warns only of a suspended mapping")
  void applySavesOrReportsAnUnchangedBrokenMapping() throws Exception {
    createLinkedCatalogs();
    try (TestCluster cluster = startCluster(new RoleCounts(1, 0, 0))) {
      breakMappingIntoJena(cluster);

      CommandResult result =
          runAsAdmin(cluster, "mapping", "apply", directory.resolve("network/mappings"));
      assertThat(result.out() + result.err()).contains("to_jena");
    }
  }

  @Test
  @ExpectedToFail("a former member's name is refused like a misspelled target")
  void applySkipsTheFilesOfAFormerMember() throws Exception {
    createLinkedCatalogs();
    Files.delete(directory.resolve("network/mappings/to_jena.sql"));
    SqliteFixture.createCatalog(
        directory.resolve("network/peers/ulm"), "CREATE TABLE note (title TEXT)", "tables: all");
    writeMapping("to_ulm", "INSERT INTO ulm.note SELECT title FROM bonn.note");
    try (TestCluster cluster = startCluster(new RoleCounts(1, 0, 0))) {
      cluster.getClient("ulm").requestText("DELETE", "/v1/peers/ulm", "");

      CommandResult result =
          runAsAdmin(cluster, "mapping", "apply", directory.resolve("network/mappings"));
      assertThat(result.exitStatus()).as(result.err()).isZero();
    }
  }

  private void writeMapping(String name, String sql) throws IOException {
    Files.writeString(
        Files.createDirectories(directory.resolve("network/mappings")).resolve(name + ".sql"), sql);
  }

  /** Creates bonn, jena, the mapping {@code to_jena}, and a copy of jena in {@code restored}. */
  private void createLinkedCatalogs() throws Exception {
    for (String path : List.of("network/peers/bonn", "network/peers/jena", "restored")) {
      SqliteFixture.createCatalog(
          directory.resolve(path),
          "CREATE TABLE letter (sender TEXT, addressee TEXT); CREATE TABLE note (title TEXT)",
          "tables: all");
    }
    writeMapping("to_jena", "INSERT INTO jena.letter SELECT * FROM bonn.letter");
  }

  /** Reorders jena's columns, so that the text of {@code to_jena} fits with another meaning. */
  private void breakMappingIntoJena(TestCluster cluster) throws Exception {
    executeSql(
        directory.resolve("network/peers/jena"),
        "BEGIN; DROP TABLE letter; CREATE TABLE letter (addressee TEXT, sender TEXT); COMMIT");
    waitUntil(
        "to_jena is broken", () -> runAsAdmin(cluster, "status").out().contains("mapping_broken"));
  }
}
