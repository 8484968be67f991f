package org.peerquery.cli.peer;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import org.peerquery.cli.ClientCommand;
import org.peerquery.cli.Main;
import org.peerquery.cli.TextTable;
import org.peerquery.cli.query.AnswerPrinter;
import org.peerquery.client.PeerClient;
import picocli.CommandLine.Command;

@Command(
    name = "list",
    description = "Lists the members with their addresses, roles and full names.")
final class PeerListCommand extends ClientCommand {
  @Override
  protected int callPeer(PeerClient client) throws IOException {
    JsonNode directory = client.getJson("/v1/members");
    TextTable table = new TextTable(List.of("name", "host", "port", "roles", "full_name"));
    for (JsonNode member : directory.path("members")) {
      List<String> gateways = AnswerPrinter.listTexts(member.path("gateways"));
      table.addRow(
          List.of(
              member.path("name").asText(),
              gateways.isEmpty()
                  ? member.path("host").asText()
                  : "via " + String.join(", ", gateways),
              gateways.isEmpty() ? member.path("port").asText() : "",
              String.join(", ", AnswerPrinter.listTexts(member.path("roles"))),
              member.path("full_name").asText()));
    }
    table.printTo(getOut());
    if (!directory.path("confirmed").asBoolean()) {
      getErr().println("warning: no majority of the voters answered, so this list may be outdated");
    }
    return Main.EXIT_SUCCESS;
  }
}
