package org.peerquery.cli.mapping;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import org.peerquery.cli.ClientCommand;
import org.peerquery.cli.Main;
import org.peerquery.cli.TextTable;
import org.peerquery.client.PeerClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "history",
    description = "Lists a mapping's revisions. 'mapping get --at-version N' prints one.")
final class MappingHistoryCommand extends ClientCommand {
  @Parameters(paramLabel = "NAME", description = "The mapping's name.")
  String name = "";

  @Override
  protected int callPeer(PeerClient client) throws IOException {
    TextTable table = new TextTable(List.of("version", "saved_at", "author", "change"));
    for (JsonNode revision :
        client
            .getJson("/v1/mappings/" + PeerClient.encodeSegment(name) + "/history")
            .path("revisions")) {
      table.addRow(
          List.of(
              revision.path("version").asText(),
              revision.path("saved_at").asText(),
              revision.path("author").asText(),
              revision.path("sql").isNull()
                  ? "deleted"
                  : revision.hasNonNull("suspension_reason")
                      ? "suspended: " + revision.path("suspension_reason").asText()
                      : "saved"));
    }
    table.printTo(getOut());
    return Main.EXIT_SUCCESS;
  }
}
