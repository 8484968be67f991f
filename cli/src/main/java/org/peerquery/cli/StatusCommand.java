package org.peerquery.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import org.peerquery.cli.query.AnswerPrinter;
import org.peerquery.client.PeerClient;
import picocli.CommandLine.Command;

@Command(
    name = "status",
    description = "Prints a peer's readiness, roles and view of the registry.",
    footer =
        "%nExit status: 0 if the peer is ready, 3 if it runs but is not ready, 1 or 2 for an error.")
final class StatusCommand extends ClientCommand {
  @Override
  protected Duration getPeerTimeout() {
    return READ_TIMEOUT;
  }

  @Override
  protected int callPeer(PeerClient client) throws IOException {
    JsonNode status = client.getJson("/v1/status");
    for (var field : status.properties()) {
      JsonNode value = field.getValue();
      String text =
          value.isArray() ? String.join(", ", AnswerPrinter.listTexts(value)) : value.asText("");
      getOut()
          .printf(
              "%-18s %s%n", field.getKey(), text.isEmpty() ? "-" : TextTable.escapeControls(text));
    }
    return status.path("ready").asBoolean() ? Main.EXIT_SUCCESS : Main.EXIT_PARTIAL;
  }
}
