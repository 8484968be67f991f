package org.peerquery.cli.mapping;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import org.peerquery.client.PeerClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "put",
    description = "Saves a mapping. Needs the target peer's URL and admin token.")
final class MappingPutCommand extends MappingChangeCommand {
  @Mixin MappingFileOption file = new MappingFileOption();

  @Override
  protected JsonNode sendChange(PeerClient client, String[] headers) throws IOException {
    String sql = file.readSql();
    return client.putMapping(file.getMappingName(), sql, headers);
  }
}
