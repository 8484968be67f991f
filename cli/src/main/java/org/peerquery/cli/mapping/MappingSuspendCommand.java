package org.peerquery.cli.mapping;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Map;
import org.peerquery.cli.ClientCommand;
import org.peerquery.cli.Main;
import org.peerquery.client.PeerClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "suspend",
    description = {
      "Takes a mapping out of the graph until its target saves it again.",
      "Needs the URL and admin token of its source, its target or a voter. 'query --coverage' shows the mappings on the paths from a row's source."
    })
final class MappingSuspendCommand extends ClientCommand {
  @Parameters(paramLabel = "NAME", description = "The mapping's name.")
  String name = "";

  @Option(
      names = "--reason",
      required = true,
      paramLabel = "TEXT",
      description = "What is wrong. The mapping's target and its history show it.")
  String reason = "";

  @Override
  protected int callPeer(PeerClient client) throws IOException {
    JsonNode change =
        client.postJson(
            "/v1/mappings/" + PeerClient.encodeSegment(name) + "/suspend",
            Map.of("reason", reason));
    getOut().println(name + " is suspended in version " + change.path("version").asText());
    return Main.EXIT_SUCCESS;
  }
}
