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
import org.peerquery.cli.CommandResult;
import org.peerquery.storage.connector.Jdbc;

class ClusterLocaleTest {
  @TempDir Path directory;

  @Test
  void peerWritesSqlWithAsciiDigits() throws Exception {
    Path state = directory.resolve("state");
    Path network = directory.resolve("network");
    Path peerDirectory = Files.createDirectories(network.resolve("peers/cairo"));
    Files.writeString(peerDirectory.resolve("peer.yaml"), "tables: all\n");
    try (Connection connection =
        DriverManager.getConnection("jdbc:sqlite:" + peerDirectory.resolve("catalog.db"))) {
      Jdbc.executeSql(connection, "CREATE TABLE unit (code TEXT COLLATE NOCASE PRIMARY KEY)");
      Jdbc.executeSql(connection, "CREATE TABLE letter (code TEXT REFERENCES unit)");
      Jdbc.executeSql(connection, "INSERT INTO letter VALUES ('StA')");
    }
    try {
      CommandResult start =
          runCommand(
              "cluster",
              "up",
              network,
              "--state",
              state,
              "--base-port",
              TestPorts.allocatePorts(2),
              "--jvm-option=all=-Duser.language=ar",
              "--jvm-option=all=-Duser.country=EG");
      assertThat(start.exitStatus()).as(start.err()).isZero();
      ClusterFile.Peer peer = ClusterFile.readFile(state).peers().getFirst();
      CommandResult answer =
          runCommand(
              "query",
              "--url",
              peer.url(),
              "--token=" + peer.queryToken(),
              "--timeout-ms=60000",
              "SELECT code FROM letter");
      assertThat(answer.out()).as(answer.err()).contains("StA");
    } finally {
      runCommand("cluster", "down", "--state", state);
    }
  }
}
