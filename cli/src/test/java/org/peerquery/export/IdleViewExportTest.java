package org.peerquery.export;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.peerquery.cluster.RoleCounts;
import org.peerquery.cluster.TestCluster;
import org.peerquery.model.Json;
import org.peerquery.reference.CaseFile;
import org.peerquery.reference.NetworkDirectory;
import org.peerquery.storage.DatabaseServer;

/** Exports a view of a server that has no commits. */
class IdleViewExportTest {
  @TempDir Path directory;

  @Test
  @ExpectedToFail(
      value = "no change token covers a view, so each page has another state id",
      withExceptions = AssertionError.class)
  void exportOfSeveralPagesIsComplete() throws Exception {
    try (DatabaseServer server = DatabaseServer.startServer(DatabaseServer.Engine.POSTGRESQL)) {
      String settings =
          server.createDatabase(
              "archive", "CREATE VIEW letter AS SELECT year FROM generate_series(1, 5) AS year");
      Map<String, CaseFile.Peer> peers =
          Map.of(
              "bonn", new CaseFile.Peer("CREATE TABLE unused (n INT)", settings + "tables: all"));
      NetworkDirectory network =
          new CaseFile("export", null, new TreeMap<>(peers), new TreeMap<>(), List.of())
              .writeNetwork(directory.resolve("network"));
      try (TestCluster cluster =
              TestCluster.startCluster(network, directory.resolve("state"), RoleCounts.AUTOMATIC);
          Export export =
              new Export(
                  cluster.getClient("bonn"),
                  Json.MAPPER
                      .createObjectNode()
                      .put("sql", "SELECT year FROM letter")
                      .put("timeout_ms", 30_000),
                  2,
                  _ -> {})) {
        export.readPages();
        assertThat(export.visitRows(_ -> {}).path("status").asText()).isEqualTo("complete");
      }
    }
  }
}
