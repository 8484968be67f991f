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
    name = "check",
    description = "Prints the warnings of all mappings in the current version.")
final class NetworkCheckCommand extends ClientCommand {
  @Override
  protected Duration getPeerTimeout() {
    return CHECK_TIMEOUT;
  }

  @Override
  protected int callPeer(PeerClient client) throws IOException {
    JsonNode report = client.getJson("/v1/network/check");
    for (JsonNode finding : report.path("findings")) {
      getOut()
          .println(
              TextTable.escapeControls(
                  finding.path("kind").asText() + ": " + finding.path("message").asText()));
    }
    getOut()
        .println(
            "version "
                + report.path("version").asText()
                + ", mappings: "
                + report.path("mapping_count").asText()
                + ", warnings: "
                + report.path("findings").size());
    return Main.EXIT_SUCCESS;
  }
}
