package org.peerquery.cli.peer;

import java.io.IOException;
import org.peerquery.cli.ClientCommand;
import org.peerquery.cli.Main;
import org.peerquery.client.PeerClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "remove",
    aliases = {"leave", "expel"},
    description = {
      "Removes a member with its layout and all mappings from and to it.",
      "To leave, use the member's own URL and admin token. To expel, use a voter's."
    })
final class PeerRemoveCommand extends ClientCommand {
  @Parameters(paramLabel = "NAME", description = "The member to remove.")
  String name = "";

  @Override
  protected int callPeer(PeerClient client) throws IOException {
    getOut()
        .println(
            "removed "
                + name
                + " in version "
                + client
                    .requestJson("DELETE", "/v1/peers/" + PeerClient.encodeSegment(name), "")
                    .path("version")
                    .asText());
    return Main.EXIT_SUCCESS;
  }
}
