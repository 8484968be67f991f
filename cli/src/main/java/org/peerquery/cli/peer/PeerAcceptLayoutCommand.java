package org.peerquery.cli.peer;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import org.peerquery.cli.ClientCommand;
import org.peerquery.cli.Main;
import org.peerquery.cli.TextTable;
import org.peerquery.cli.query.AnswerPrinter;
import org.peerquery.client.PeerClient;
import picocli.CommandLine.Command;

@Command(
    name = "accept-layout",
    description = {
      "Publishes the tables and columns that have appeared in the database since the peer joined.",
      "`peerquery status` lists them. Use the peer's own URL and admin token."
    })
final class PeerAcceptLayoutCommand extends ClientCommand {
  @Override
  protected int callPeer(PeerClient client) throws IOException {
    JsonNode result = client.requestJson("POST", "/v1/layout/accept", "");
    List<String> names = AnswerPrinter.listTexts(result.path("accepted"));
    getOut()
        .println(
            "accepted "
                + (names.isEmpty()
                    ? "nothing new"
                    : TextTable.escapeControls(String.join(", ", names)))
                + (result.path("awaits_publish").asBoolean()
                    ? "; `peerquery peer publish` or the next refresh publishes the layout"
                    : "; the layout is saved in version " + result.path("version").asText()));
    return Main.EXIT_SUCCESS;
  }
}
