package org.peerquery.cli.mapping;

import java.io.IOException;
import org.peerquery.cli.ClientCommand;
import org.peerquery.cli.GraphVersionOption;
import org.peerquery.cli.Main;
import org.peerquery.client.PeerClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "get", description = "Prints a mapping's SQL as it was saved.")
final class MappingGetCommand extends ClientCommand {
  @Parameters(paramLabel = "NAME", description = "The mapping's name.")
  String name = "";

  @Mixin GraphVersionOption graphVersion = new GraphVersionOption();

  @Override
  protected int callPeer(PeerClient client) throws IOException {
    getOut()
        .print(
            client.requestText(
                "GET",
                "/v1/mappings/" + PeerClient.encodeSegment(name) + graphVersion.formatQueryString(),
                ""));
    return Main.EXIT_SUCCESS;
  }
}
