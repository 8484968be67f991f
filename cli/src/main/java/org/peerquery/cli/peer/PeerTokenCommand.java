package org.peerquery.cli.peer;

import java.io.IOException;
import java.util.Map;
import org.peerquery.cli.ClientCommand;
import org.peerquery.cli.Main;
import org.peerquery.cli.TextTable;
import org.peerquery.cli.query.AnswerPrinter;
import org.peerquery.client.PeerClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "token",
    description = "Creates, lists and revokes personal query tokens. Needs the admin token.",
    subcommands = {
      PeerTokenCommand.CreateCommand.class,
      PeerTokenCommand.ListCommand.class,
      PeerTokenCommand.RevokeCommand.class
    })
final class PeerTokenCommand {
  @Command(name = "create", description = "Prints a new token, which cannot be shown again.")
  static final class CreateCommand extends ClientCommand {
    @Parameters(paramLabel = "NAME", description = "Its holder, such as an email address.")
    String name = "";

    @Override
    protected int callPeer(PeerClient client) throws IOException {
      getOut().println(client.postJson("/v1/tokens", Map.of("name", name)).path("token").asText());
      return Main.EXIT_SUCCESS;
    }
  }

  @Command(name = "list", description = "Lists the names of the personal tokens.")
  static final class ListCommand extends ClientCommand {
    @Override
    protected int callPeer(PeerClient client) throws IOException {
      TextTable.ofObjects(
              client.getJson("/v1/tokens").path("tokens").valueStream(), "name", "created_at")
          .printTo(getOut());
      return Main.EXIT_SUCCESS;
    }
  }

  @Command(name = "revoke", description = "Makes a token invalid, on open connections too.")
  static final class RevokeCommand extends ClientCommand {
    @Parameters(paramLabel = "NAME", description = "The name that 'peer token list' prints.")
    String name = "";

    @Override
    protected int callPeer(PeerClient client) throws IOException {
      AnswerPrinter.printWarnings(
          client.requestJson("DELETE", "/v1/tokens/" + PeerClient.encodeSegment(name), ""),
          getErr());
      getOut().println("the token of " + name + " is revoked");
      return Main.EXIT_SUCCESS;
    }
  }
}
