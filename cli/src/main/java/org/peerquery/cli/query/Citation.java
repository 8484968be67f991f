package org.peerquery.cli.query;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.peerquery.client.PeerClient;
import org.peerquery.model.Json;

/**
 * What identifies a download beyond the fields of its answer.
 *
 * @param query the {@code sql} and the {@code params}
 * @param sha256 the {@linkplain CsvPrinter#finishCsv digest} of its columns and rows
 */
record Citation(JsonNode query, String askingPeer, String retrievedAt, String sha256) {
  static String fetchPeerName(PeerClient client) throws IOException {
    return client.getJson("/v1/status").path("name").asText();
  }

  static Citation createCitation(ObjectNode request, String askingPeer, String sha256) {
    return new Citation(
        request.deepCopy().retain("sql", "params"),
        askingPeer,
        Instant.now().truncatedTo(ChronoUnit.SECONDS).toString(),
        sha256);
  }

  ObjectNode createFields() {
    return Json.MAPPER
        .createObjectNode()
        .<ObjectNode>set("query", query)
        .put("asking_peer", askingPeer)
        .put("retrieved_at", retrievedAt)
        .put("sha256", sha256);
  }
}
