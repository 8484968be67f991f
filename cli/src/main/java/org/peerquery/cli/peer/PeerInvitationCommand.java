package org.peerquery.cli.peer;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import org.peerquery.cli.ClientCommand;
import org.peerquery.cli.Main;
import org.peerquery.cli.TextTable;
import org.peerquery.client.PeerClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "invitation",
    description = "Lists and revokes open invitations: this member's, or at a voter all of them.",
    subcommands = {
      PeerInvitationCommand.ListCommand.class,
      PeerInvitationCommand.RevokeCommand.class
    })
final class PeerInvitationCommand {
  @Command(name = "list", description = "Lists the open invitations. Needs an admin token.")
  static final class ListCommand extends ClientCommand {
    @Override
    protected int callPeer(PeerClient client) throws IOException {
      TextTable.ofObjects(
              client.getJson("/v1/invitations").path("invitations").valueStream(),
              "id",
              "name",
              "invited_by",
              "replace_key",
              "expires_at")
          .printTo(getOut());
      return Main.EXIT_SUCCESS;
    }
  }

  @Command(name = "revoke", description = "Makes an open invitation invalid. Needs an admin token.")
  static final class RevokeCommand extends ClientCommand {
    @Parameters(paramLabel = "ID", description = "The id that 'peer invitation list' prints.")
    String id = "";

    @Override
    protected int callPeer(PeerClient client) throws IOException {
      JsonNode change =
          client.requestJson("DELETE", "/v1/invitations/" + PeerClient.encodeSegment(id), "");
      getOut()
          .println(
              "invitation " + id + " is revoked as of version " + change.path("version").asText());
      return Main.EXIT_SUCCESS;
    }
  }
}
