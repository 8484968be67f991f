package org.peerquery.cli.mapping;

import java.io.IOException;
import org.peerquery.cli.ClientCommand;
import org.peerquery.cli.Main;
import org.peerquery.client.PeerClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "draft",
    description =
        "Prints a first mapping between two peers, guessed from the names in their layouts.")
final class MappingDraftCommand extends ClientCommand {
  @Parameters(
      index = "0",
      paramLabel = "SOURCE",
      description = "The peer whose tables the rules read.")
  String source = "";

  @Parameters(
      index = "1",
      paramLabel = "TARGET",
      description = "The peer whose tables the rules fill.")
  String target = "";

  @Override
  protected int callPeer(PeerClient client) throws IOException {
    getOut()
        .print(
            client.requestText(
                "GET",
                "/v1/drafts/"
                    + PeerClient.encodeSegment(source)
                    + "/"
                    + PeerClient.encodeSegment(target),
                ""));
    getOut().flush();
    return Main.EXIT_SUCCESS;
  }
}
