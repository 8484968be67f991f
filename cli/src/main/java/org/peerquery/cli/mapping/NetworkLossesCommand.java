package org.peerquery.cli.mapping;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import org.peerquery.cli.ClientCommand;
import org.peerquery.cli.Main;
import org.peerquery.cli.TextTable;
import org.peerquery.client.PeerClient;
import picocli.CommandLine.Command;

@Command(
    name = "losses",
    description =
        "Ranks the mappings whose repair would regain the most arrivals. An arrival is one member's stored column that reaches one other member.")
final class NetworkLossesCommand extends ClientCommand {
  @Override
  protected Duration getPeerTimeout() {
    return CHECK_TIMEOUT;
  }

  @Override
  protected int callPeer(PeerClient client) throws IOException {
    JsonNode report = client.getJson("/v1/network/losses");
    for (JsonNode loss : report.path("mappings")) {
      getOut()
          .println(
              TextTable.escapeControls(
                  "%s: gain %s, from %s to %s members"
                      .formatted(
                          loss.path("mapping").asText(),
                          loss.path("gain").asText(),
                          loss.path("source_count").asText(),
                          loss.path("asker_count").asText())));
      loss.path("repairs")
          .forEach(repair -> getOut().println("  " + TextTable.escapeControls(repair.asText())));
    }
    getOut()
        .println(
            "version %s, arrivals: %s, mappings with a gain: %s"
                .formatted(
                    report.path("version").asText(),
                    report.path("arrival_count").asText(),
                    report.path("repairable_count").asText()));
    return Main.EXIT_SUCCESS;
  }
}
