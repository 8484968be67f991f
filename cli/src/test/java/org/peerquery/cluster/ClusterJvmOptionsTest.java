package org.peerquery.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.cli.CommandResult.runCommand;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.TestPorts;
import org.peerquery.storage.connector.Jdbc;

class ClusterJvmOptionsTest {
  @TempDir Path directory;

  @Test
  void runningClusterSavesNoInvalidOption() throws Exception {
    Path state = directory.resolve("state");
    Path network = directory.resolve("network");
    Path peer = Files.createDirectories(network.resolve("peers/graz"));
    Files.writeString(peer.resolve("peer.yaml"), "tables: all\n");
    try (Connection connection =
        DriverManager.getConnection("jdbc:sqlite:" + peer.resolve("catalog.db"))) {
      Jdbc.executeSql(connection, "CREATE TABLE letter (title TEXT)");
    }
    try {
      assertThat(
              runCommand(
                      "cluster",
                      "up",
                      network,
                      "--state",
                      state,
                      "--base-port",
                      TestPorts.allocatePorts(2))
                  .out())
          .contains("is up");
      runCommand("cluster", "up", network, "--state", state, "--jvm-option", "all=-XX:Misspelled");
      assertThat(ClusterFile.readFile(state).jvmOptions()).isEmpty();
      // This heap is below the initial size that the peer's role gives it.
      assertThat(
              runCommand("cluster", "up", network, "--state", state, "--jvm-option", "all=-Xmx16m")
                  .err())
          .contains("-Xmx16m");
      runCommand("cluster", "up", network, "--state", state, "--jvm-option", "all=-Xmx400m");
      assertThat(ClusterFile.readFile(state).jvmOptions()).containsExactly("all=-Xmx400m");
    } finally {
      runCommand("cluster", "down", "--state", state);
    }
  }
}
