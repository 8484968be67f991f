package org.peerquery.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.client.PeerClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "layout", description = "Prints the tables and columns that a peer publishes.")
final class LayoutCommand extends ClientCommand {
  @Parameters(
      paramLabel = "PEER",
      arity = "0..1",
      description = "Any member. Default: the peer at URL.")
  @Nullable String peer;

  @Mixin GraphVersionOption graphVersion = new GraphVersionOption();

  @Override
  protected Duration getPeerTimeout() {
    return READ_TIMEOUT;
  }

  @Override
  protected int callPeer(PeerClient client) throws IOException {
    String name = peer != null ? peer : client.getJson("/v1/status").path("name").asText();
    TextTable output =
        new TextTable(List.of("table", "column", "type", "kind", "indexed", "references"));
    JsonNode tables =
        client
            .getJson(
                "/v1/peers/" + PeerClient.encodeSegment(name) + graphVersion.formatQueryString())
            .path("tables");
    if (tables.isEmpty()) {
      getErr()
          .println(
              "warning: "
                  + TextTable.escapeControls(name)
                  + " publishes no table; its administrator lists them under `tables` in peer.yaml, then restarts the peer");
    }
    for (JsonNode table : tables) {
      for (JsonNode column : table.path("columns")) {
        output.addRow(
            List.of(
                table.path("name").asText(),
                column.path("name").asText(),
                column.path("type").asText(),
                column.path("local").asBoolean() ? "local" : "shared",
                column.path("indexed").asBoolean() ? "yes" : "",
                column.path("references").asText("")));
      }
    }
    output.printTo(getOut());
    return Main.EXIT_SUCCESS;
  }
}
