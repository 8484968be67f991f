package org.peerquery.check;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.peerquery.cluster.ClusterFile;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Json;
import org.peerquery.model.PeerQueryException;

/**
 * Ends a history, after the last fault: records whether every peer has recovered and erased
 * withdrawn letters. On the first peer's host, it then records every version of the graph.
 */
public final class Auditor {
  private static final long RECOVERY_TIMEOUT_MILLIS = 60_000;
  private static final long POLL_MILLIS = 200;

  private final RecordingClient client;

  private Auditor(RecordingClient client) {
    this.client = client;
  }

  public static void auditCluster(Path stateDirectory, Path historyDirectory) throws IOException {
    try (RecordingClient client =
        new RecordingClient(
            stateDirectory, historyDirectory, Recorder.DEFAULT_QUERY_TIMEOUT_MILLIS)) {
      Auditor auditor = new Auditor(client);
      Deadline deadline = Deadline.afterMillis(RECOVERY_TIMEOUT_MILLIS);
      for (ClusterFile.Peer peer : client.cluster.peers()) {
        client.history.recordOperation(
            new Request.AwaitRecovery(peer.name()),
            () -> auditor.awaitCompleteAnswer(peer, deadline));
      }
      ErasureAuditor.auditMirrors(client, History.readOperations(historyDirectory));
      if (client.listLocalPeers().contains(client.cluster.peers().getFirst())) {
        auditor.recordVersions();
      }
    }
  }

  private Response awaitCompleteAnswer(ClusterFile.Peer peer, Deadline deadline)
      throws InterruptedException {
    while (true) {
      Response response =
          client.recordQuery(
              peer, CheckNetwork.QUERIES.getFirst(), CheckNetwork.formatSender(0), null);
      if (response.status() == 200
          && response.parseBody().path("status").asText().equals("complete")) {
        return Response.SUCCESS;
      }
      if (deadline.isExpired()) {
        return new Response(0, response.body());
      }
      Thread.sleep(POLL_MILLIS);
    }
  }

  private void recordVersions() throws IOException {
    long newestVersion = readJson("/v1/network").path("version").asLong();
    Map<String, NavigableMap<Long, String>> revisions = new HashMap<>();
    for (String name : client.network.mappingFiles().keySet()) {
      NavigableMap<Long, String> sqlByVersion = new TreeMap<>();
      readJson("/v1/mappings/" + name + "/history")
          .path("revisions")
          .forEach(
              revision ->
                  sqlByVersion.put(
                      revision.path("version").asLong(), revision.path("sql").asText()));
      revisions.put(name, sqlByVersion);
    }
    Map<String, Map<String, List<String>>> tablesByPeer = new TreeMap<>();
    for (long version = 1; version <= newestVersion; version++) {
      JsonNode listing = readJson("/v1/network?version=" + version);
      Map<String, String> sqlByMapping = new TreeMap<>();
      boolean isMappingPut = false;
      for (String name : listing.path("mappings").findValuesAsText("name")) {
        Map.Entry<Long, String> revision =
            Objects.requireNonNull(
                Objects.requireNonNull(revisions.get(name)).floorEntry(version),
                name + " has no revision up to version " + version);
        sqlByMapping.put(name, revision.getValue());
        isMappingPut |= revision.getKey() == version;
      }
      // A version that puts a mapping changes no layout.
      if (version == 1 || !isMappingPut) {
        tablesByPeer = readLayouts(listing.path("peers").findValuesAsText("name"), version);
      }
      String snapshot =
          Json.MAPPER.writeValueAsString(
              new GraphSnapshot(
                  version,
                  tablesByPeer,
                  sqlByMapping,
                  listing.path("members_without_layout").findValuesAsText("name")));
      client.history.recordOperation(
          new Request.ReadVersion(version), () -> new Response(200, snapshot));
    }
  }

  private Map<String, Map<String, List<String>>> readLayouts(List<String> peers, long version) {
    return peers.parallelStream()
        .collect(Collectors.toMap(peer -> peer, peer -> readTables(peer, version)));
  }

  private Map<String, List<String>> readTables(String peer, long version) {
    return readJson("/v1/peers/" + peer + "?version=" + version)
        .path("tables")
        .valueStream()
        .collect(
            Collectors.toMap(
                table -> table.path("name").asText(),
                table -> table.path("columns").findValuesAsText("name")));
  }

  /** Returns the error's JSON for status 404, which has none of the expected fields. */
  private JsonNode readJson(String path) {
    Response response = client.readResource(client.cluster.peers().getFirst(), path);
    if (response.status() != 200 && response.status() != 404) {
      throw new PeerQueryException(
          ErrorCode.UNAVAILABLE,
          "GET " + path + " failed with status " + response.status() + ": " + response.body());
    }
    return response.parseBody();
  }
}
