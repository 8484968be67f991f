package org.peerquery.cli.peer;

import java.io.IOException;
import org.peerquery.cli.ClientCommand;
import org.peerquery.cli.Main;
import org.peerquery.client.PeerClient;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.transport.Role;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "replace-voter",
    description =
        "Makes NEW a voter, then revokes the role of OLD, without downtime. Needs a voter's URL and admin token.")
final class PeerReplaceVoterCommand extends ClientCommand {
  @Parameters(
      index = "0",
      paramLabel = "OLD",
      description = "The voter to replace. It may be down.")
  String oldVoter = "";

  @Parameters(index = "1", paramLabel = "NEW", description = "A running member.")
  String newVoter = "";

  @Override
  protected int callPeer(PeerClient client) throws IOException {
    if (oldVoter.equals(newVoter)) {
      throw new PeerQueryException(
          ErrorCode.INVALID_REQUEST, "OLD and NEW are both '" + oldVoter + "'; name two members");
    }
    if (!client.getJson("/v1/members").findValuesAsText("name").contains(oldVoter)) {
      throw new PeerQueryException(
          ErrorCode.NOT_FOUND,
          "peer '" + oldVoter + "' is not a member; 'peer list' shows the voters");
    }
    getOut()
        .println(
            PeerRoleCommand.changeRole(client, PeerRoleCommand.Action.GRANT, Role.VOTER, newVoter));
    getOut()
        .println(
            PeerRoleCommand.changeRole(
                client, PeerRoleCommand.Action.REVOKE, Role.VOTER, oldVoter));
    return Main.EXIT_SUCCESS;
  }
}
