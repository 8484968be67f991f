package org.peerquery.cli.mapping;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.peerquery.cli.ClientCommand;
import org.peerquery.cli.Main;
import org.peerquery.cli.TextTable;
import org.peerquery.cli.query.AnswerPrinter;
import org.peerquery.client.PeerClient;
import picocli.CommandLine.Command;

@Command(
    name = "status",
    description =
        "Prints each member's roles, last contact, release and contact address, the live voters, and the broken mappings. It needs no majority of the voters.",
    footer = "%nExit status: 0 without a warning, 3 with one, 1 or 2 for an error.")
final class NetworkStatusCommand extends ClientCommand {
  @Override
  protected Duration getPeerTimeout() {
    return READ_TIMEOUT;
  }

  @Override
  protected int callPeer(PeerClient client) throws IOException {
    JsonNode network = client.getJson("/v1/network/status");
    TextTable table =
        new TextTable(
            List.of(
                "member",
                "state",
                "last_contact",
                "roles",
                "volunteers_as",
                "release",
                "contact",
                "site"));
    network.path("members").forEach(member -> table.addRow(listCells(member)));
    table.printTo(getOut());
    for (JsonNode role : network.path("roles")) {
      printLine(
          "live "
              + role.path("role").asText()
              + "s: "
              + role.path("live")
              + " of "
              + role.path("holders"));
    }
    for (JsonNode member : network.path("members")) {
      String name = member.path("name").asText();
      if (!member.path("unapproved_roles").isEmpty()) {
        printLine(
            "awaits approval: peerquery peer role approve "
                + joinTexts(member.path("unapproved_roles"))
                + " "
                + name);
      }
      for (JsonNode problem : member.path("mapping_problems")) {
        printLine(
            "%s: %s of %s (%s)"
                .formatted(
                    problem.path("state").asText(),
                    problem.path("mapping").asText(),
                    name,
                    problem.path("detail").asText()));
      }
    }
    network.path("warnings").forEach(warning -> printLine("warning: " + warning.asText()));
    return network.path("warnings").isEmpty() ? Main.EXIT_SUCCESS : Main.EXIT_PARTIAL;
  }

  private static List<String> listCells(JsonNode member) {
    String voterState = member.path("voter_state").asText();
    return List.of(
        member.path("name").asText(),
        member.path("state").asText() + (voterState.equals("none") ? "" : ", " + voterState),
        member.hasNonNull("last_contact_seconds")
            ? member.path("last_contact_seconds") + " s ago"
            : "unknown",
        joinTexts(member.path("roles")),
        joinTexts(member.path("offered_roles")),
        member.path("release").asText(),
        member.path("contact").asText(),
        member.path("site").asText());
  }

  private static String joinTexts(JsonNode array) {
    return String.join(",", AnswerPrinter.listTexts(array));
  }

  private void printLine(String line) {
    getOut().println(TextTable.escapeControls(line));
  }
}
