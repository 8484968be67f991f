package org.peerquery.cli.peer;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.cli.ClientCommand;
import org.peerquery.cli.Main;
import org.peerquery.cli.TextTable;
import org.peerquery.cli.query.AnswerPrinter;
import org.peerquery.client.PeerClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "accept-layout",
    description = {
      "Publishes the tables and columns that have appeared in the database since the peer joined.",
      "`peerquery status` lists them. Use the peer's own URL and admin token."
    })
final class PeerAcceptLayoutCommand extends ClientCommand {
  @Parameters(
      paramLabel = "VIEW",
      arity = "0..1",
      description = "Publishes only this withheld view again, without any new column.")
  private @Nullable String viewName;

  @Override
  protected int callPeer(PeerClient client) throws IOException {
    String path =
        viewName == null
            ? "/v1/layout/accept"
            : "/v1/layout/accept-view?name=" + PeerClient.encodeSegment(viewName);
    JsonNode result = client.requestJson("POST", path, "");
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
