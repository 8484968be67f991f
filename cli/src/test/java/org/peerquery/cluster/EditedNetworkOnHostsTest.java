package org.peerquery.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.cli.CommandResult.runCommand;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.TestPorts;
import org.peerquery.cli.CommandResult;
import org.peerquery.reference.NetworkDirectory;
import org.peerquery.storage.SqliteFixture;

/** NETWORK is edited after a {@code cluster init} that had to defer the mappings. */
class EditedNetworkOnHostsTest {
  @TempDir Path directory;
  private Path network;

  @BeforeEach
  void initializeHosts() throws Exception {
    network = directory.resolve("network");
    createCatalog("bonn");
    createCatalog("jena");
    Files.createDirectories(network.resolve("mappings"));
    Files.writeString(
        network.resolve("mappings/kept.sql"),
        "INSERT INTO bonn.letter (title) SELECT title FROM jena.letter");
    Files.writeString(
        network.resolve("mappings/deleted.sql"),
        "INSERT INTO jena.letter (title) SELECT title FROM bonn.letter");
    Path database = network.resolve("peers/jena/catalog.db");
    Path moved = Files.move(database, directory.resolve("moved.db"));
    Path hosts = Files.writeString(directory.resolve("hosts"), "127.0.0.1\n127.0.0.2\n");
    CommandResult init =
        runCommand(
            "cluster",
            "init",
            network,
            "--state",
            resolveState(1),
            "--hosts",
            hosts,
            "--base-port",
            TestPorts.allocatePorts(6));
    assertThat(init.err()).contains("on all hosts at the same time");
    Files.move(moved, database);
    assertThat(
            new ProcessBuilder("cp", "-Rp", resolveState(1).toString(), resolveState(2).toString())
                .start()
                .waitFor())
        .isZero();
  }

  @AfterEach
  void stopHosts() {
    for (int hostNumber : List.of(1, 2)) {
      runCommand("cluster", "down", "--state", resolveState(hostNumber));
    }
  }

  @Test
  void deferredMappingWhoseFileWasDeletedIsNotSaved() throws Exception {
    Files.delete(network.resolve("mappings/deleted.sql"));
    startHosts();
    try (TestCluster host =
        new TestCluster(NetworkDirectory.scanDirectory(network), resolveState(1))) {
      assertThat(
              host.getClient("bonn")
                  .getJson("/v1/network")
                  .path("mappings")
                  .findValuesAsText("name"))
          .containsExactly("kept");
    }
  }

  @Test
  void peerThatAnotherHostHasJoinedIsRefused() throws Exception {
    startHosts();
    createCatalog("gotha");
    assertThat(runCommand("cluster", "start", "gotha", "--state", resolveState(2)).exitStatus())
        .isZero();

    CommandResult result = runCommand("cluster", "start", "gotha", "--state", resolveState(1));
    assertThat(result.exitStatus()).isNotZero();
    assertThat(result.err()).contains("on the host that joined it");
    assertThat(ClusterFile.readFile(resolveState(1)).findPeer("gotha")).isEmpty();
  }

  private void startHosts() throws Exception {
    assertThat(
            Parallel.mapAll(
                List.of(1, 2),
                2,
                hostNumber ->
                    runCommand(
                        "cluster",
                        "up",
                        network,
                        "--state",
                        resolveState(hostNumber),
                        "--host",
                        "127.0.0." + hostNumber)))
        .allMatch(result -> result.exitStatus() == 0);
  }

  private void createCatalog(String peer) throws Exception {
    SqliteFixture.createCatalog(
        network.resolve("peers").resolve(peer), "CREATE TABLE letter (title TEXT)", "tables: all");
  }

  private Path resolveState(int hostNumber) {
    return directory.resolve("host" + hostNumber);
  }
}
