package org.peerquery.cli.peer;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.stream.Collectors;
import org.peerquery.cli.ClientCommand;
import org.peerquery.cli.Main;
import org.peerquery.client.PeerClient;
import picocli.CommandLine.Command;

@Command(
    name = "resume",
    description = {
      "Lets a running majority of the voters go on without the members that are down. Needs a voter's URL and admin token.",
      "It keeps all saved changes. But the absent members can no longer expose a voter's old disk, so do not use it if a voter was restored from a backup."
    })
final class PeerResumeCommand extends ClientCommand {
  @Override
  protected int callPeer(PeerClient client) throws IOException {
    JsonNode voters = client.requestJson("POST", "/v1/network/resume", "").path("voters");
    getOut()
        .printf(
            "resumed the voters %s; replace any lost one with 'peer replace-voter'%n",
            voters.valueStream().map(JsonNode::asText).collect(Collectors.joining(", ")));
    return Main.EXIT_SUCCESS;
  }
}
