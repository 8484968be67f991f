package org.peerquery.cli.peer;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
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

  @Option(
      names = "--gateway",
      split = ",",
      paramLabel = "MEMBER",
      description =
          "Adds the addresses of members that 'peer join --gateway' will name. Those of the voters are always included.")
  List<String> gateways = new ArrayList<>();

  @Override
  protected int callPeer(PeerClient client) throws IOException {
    getOut()
        .println(
            client
                .postJson(
                    "/v1/invitations",
                    Map.of("name", name, "replace_key", replacesKey, "gateways", gateways))
                .path("invitation")
                .asText());
    return Main.EXIT_SUCCESS;
  }
}
