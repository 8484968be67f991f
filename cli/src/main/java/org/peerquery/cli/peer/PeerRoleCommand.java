package org.peerquery.cli.peer;

import java.io.IOException;
import java.util.Locale;
import org.peerquery.cli.ClientCommand;
import org.peerquery.cli.Main;
import org.peerquery.client.PeerClient;
import org.peerquery.transport.Role;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "role",
    description =
        "Grants or revokes a role. Needs a voter's URL and admin token, except to revoke one's own role.")
final class PeerRoleCommand extends ClientCommand {
  enum Action {
    GRANT,
    REVOKE
  }

  @Parameters(index = "0", paramLabel = "ACTION", description = "grant or revoke.")
  Action action = Action.GRANT;

  @Parameters(index = "1", paramLabel = "ROLE", description = "voter, relay or coordinator.")
  Role role = Role.VOTER;

  @Parameters(index = "2", paramLabel = "NAME", description = "The member.")
  String name = "";

  /** Returns a line that reports the saved change. */
  static String changeRole(PeerClient client, Action action, Role role, String name)
      throws IOException {
    String roleName = role.name().toLowerCase(Locale.ROOT);
    String version =
        client
            .requestJson(
                action == Action.GRANT ? "PUT" : "DELETE",
                "/v1/peers/" + PeerClient.encodeSegment(name) + "/roles/" + roleName,
                "")
            .path("version")
            .asText();
    return name
        + (action == Action.GRANT ? " is a " : " is not a ")
        + roleName
        + " as of version "
        + version;
  }

  @Override
  protected int callPeer(PeerClient client) throws IOException {
    getOut().println(changeRole(client, action, role, name));
    return Main.EXIT_SUCCESS;
  }
}
