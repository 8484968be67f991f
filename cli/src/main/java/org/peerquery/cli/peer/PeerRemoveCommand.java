package org.peerquery.cli.peer;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.peerquery.cli.ClientCommand;
import org.peerquery.cli.Main;
import org.peerquery.cli.query.AnswerPrinter;
import org.peerquery.client.PeerClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "remove",
    aliases = {"leave", "expel"},
    description = {
      "Removes a member. Without --mappings it deletes the member's layout and all mappings from and to it, unless that would cut off other members.",
      "To leave, use the member's own URL and admin token. To expel, use a voter's."
    })
final class PeerRemoveCommand extends ClientCommand {
  enum Mappings {
    KEEP,
    DELETE
  }

  @Option(
      names = "--mappings",
      paramLabel = "keep|delete",
      description =
          "keep leaves the layout and the mappings as a link without rows, which the voters maintain. delete removes them even if others are cut off.")
  @Nullable Mappings mappings;

  @Parameters(paramLabel = "NAME", description = "The member to remove.")
  String name = "";

  @Override
  protected int callPeer(PeerClient client) throws IOException {
    JsonNode change =
        client.requestJson(
            "DELETE",
            "/v1/peers/"
                + PeerClient.encodeSegment(name)
                + (mappings == null ? "" : "?mappings=" + mappings.name().toLowerCase(Locale.ROOT)),
            "");
    AnswerPrinter.printWarnings(change, getErr());
    getOut().println("removed " + name + " in version " + change.path("version").asText());
    return Main.EXIT_SUCCESS;
  }
}
