package org.peerquery.cli.peer;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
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
        "Grants or revokes a role, or approves a volunteer, whom the network then gives the role when it needs one. Needs a voter's URL and admin token, except to revoke one's own role.")
final class PeerRoleCommand extends ClientCommand {
  enum Action {
    GRANT,
    REVOKE,
    APPROVE
  }

  @Parameters(index = "0", paramLabel = "ACTION", description = "grant, revoke or approve.")
  Action action = Action.GRANT;

  @Parameters(
      index = "1",
      paramLabel = "ROLE",
      arity = "1",
      split = ",",
      description = "voter, relay or coordinator, or several with commas.")
  List<Role> roles = new ArrayList<>();

  @Parameters(index = "2", paramLabel = "NAME", description = "The member.")
  String name = "";

  /** Returns a line that reports the saved change. */
  static String changeRole(PeerClient client, Action action, Role role, String name)
      throws IOException {
    String roleName = role.name().toLowerCase(Locale.ROOT);
    String version =
        client
            .requestJson(
                action == Action.REVOKE ? "DELETE" : "PUT",
                "/v1/peers/"
                    + PeerClient.encodeSegment(name)
                    + "/roles/"
                    + roleName
                    + (action == Action.APPROVE ? "/approval" : ""),
                "")
            .path("version")
            .asText();
    return name
        + switch (action) {
          case GRANT -> " is a ";
          case REVOKE -> " is not a ";
          case APPROVE -> " may become a ";
        }
        + roleName
        + " as of version "
        + version;
  }

  @Override
  protected int callPeer(PeerClient client) throws IOException {
    for (Role role : roles) {
      getOut().println(changeRole(client, action, role, name));
    }
    return Main.EXIT_SUCCESS;
  }
}
