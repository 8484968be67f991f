package org.peerquery.cli.mapping;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import org.peerquery.client.PeerClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "delete",
    description = "Deletes a mapping. Needs the target peer's URL and admin token.")
final class MappingDeleteCommand extends MappingChangeCommand {
  @Parameters(paramLabel = "NAME", description = "The mapping's name.")
  String name = "";

  @Override
  protected JsonNode sendChange(PeerClient client, String[] headers) throws IOException {
    return client.deleteMapping(name, headers);
  }
}
