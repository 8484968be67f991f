package org.peerquery.cli.peer;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.peerquery.cli.ClientCommand;
import org.peerquery.cli.Main;
import org.peerquery.cli.TextTable;
import org.peerquery.client.PeerClient;
import org.peerquery.model.Layout;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.config.PeerConfig;
import org.peerquery.wire.LayoutCodec;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "check-layout",
    description = {
      "Names the rules that the layout of FILE would break, without saving it.",
      "Let FILE name a copy of the database that has the planned change. Use the peer's own URL and admin token."
    },
    footer = "%nExit status: 0 if all rules fit, 3 if some would break, 1 or 2 for an error.")
final class PeerCheckLayoutCommand extends ClientCommand {
  @Parameters(paramLabel = "FILE", description = "The planned peer.yaml.")
  Path file = Path.of("");

  @Override
  protected Duration getPeerTimeout() {
    return CHECK_TIMEOUT;
  }

  @Override
  protected int callPeer(PeerClient client) throws IOException {
    Layout layout = Catalog.openCatalog(PeerConfig.loadFile(file)).getLayout();
    JsonNode report =
        client.postJson(
            "/v1/layout/check", Map.of("layout", LayoutCodec.encodeLayout(layout).toByteArray()));
    for (JsonNode broken : report.path("broken")) {
      getOut()
          .println(
              TextTable.escapeControls(
                  "broken at "
                      + broken.path("target").asText()
                      + ": "
                      + broken.path("problem").asText()));
    }
    getOut()
        .printf(
            "version %s, mappings: %s, with broken rules: %s%n",
            report.path("version"), report.path("mapping_count"), report.path("broken").size());
    return report.path("broken").isEmpty() ? Main.EXIT_SUCCESS : Main.EXIT_PARTIAL;
  }
}
