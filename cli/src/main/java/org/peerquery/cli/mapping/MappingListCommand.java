package org.peerquery.cli.mapping;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.peerquery.cli.ClientCommand;
import org.peerquery.cli.GraphVersionOption;
import org.peerquery.cli.Main;
import org.peerquery.cli.TextTable;
import org.peerquery.client.PeerClient;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "list", description = "Lists the mappings of the network.")
final class MappingListCommand extends ClientCommand {
  @Option(
      names = "--peer",
      paramLabel = "PEER",
      description = "Lists only the mappings from and to PEER.")
  @Nullable String peer;

  @Mixin GraphVersionOption graphVersion = new GraphVersionOption();

  @Override
  protected int callPeer(PeerClient client) throws IOException {
    JsonNode network = client.getJson("/v1/network" + graphVersion.formatQueryString());
    if (peer != null
        && !network.path("peers").findValuesAsText("name").contains(peer)
        && !network.path("departed_peers").findValuesAsText("name").contains(peer)) {
      throw new PeerQueryException(ErrorCode.NOT_FOUND, "peer '" + peer + "' is not a member");
    }
    TextTable.ofObjects(
            network.path("mappings").valueStream().filter(this::isSelected),
            "name",
            "source",
            "target")
        .printTo(getOut());
    network
        .path("suspended_mappings")
        .valueStream()
        .filter(this::isSelected)
        .forEach(mapping -> getErr().println("suspended: " + mapping.path("name").asText()));
    network
        .path("departed_peers")
        .forEach(departed -> getErr().println("departed: " + departed.path("name").asText()));
    getErr().println("version: " + network.path("version").asText());
    return Main.EXIT_SUCCESS;
  }

  private boolean isSelected(JsonNode mapping) {
    return peer == null
        || mapping.path("source").asText().equals(peer)
        || mapping.path("target").asText().equals(peer);
  }
}
