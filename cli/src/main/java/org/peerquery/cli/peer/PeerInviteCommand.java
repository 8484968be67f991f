package org.peerquery.cli.peer;

import java.io.IOException;
import java.util.Map;
import org.peerquery.cli.ClientCommand;
import org.peerquery.cli.Main;
import org.peerquery.client.PeerClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "invite",
    description =
        "Prints a secret invitation that lets NAME join once, within 7 days. Needs an admin token.")
final class PeerInviteCommand extends ClientCommand {
  @Parameters(paramLabel = "NAME", description = "The name of the new member.")
  String name = "";

  @Option(
      names = "--replace-key",
      description =
          "Invites an existing member whose key is lost or has leaked. Needs a voter's URL and admin token.")
  boolean replacesKey;

  @Override
  protected int callPeer(PeerClient client) throws IOException {
    getOut()
        .println(
            client
                .postJson("/v1/invitations", Map.of("name", name, "replace_key", replacesKey))
                .path("invitation")
                .asText());
    return Main.EXIT_SUCCESS;
  }
}
