package org.peerquery.cli.mapping;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.peerquery.cli.ClientCommand;
import org.peerquery.cli.Main;
import org.peerquery.cli.TextTable;
import org.peerquery.cli.query.AnswerPrinter;
import org.peerquery.cli.query.ReachPrinter;
import org.peerquery.client.PeerClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "reach",
    description =
        "Prints where each stored column of one member arrives, and the nearest mappings that lose it.")
final class NetworkReachCommand extends ClientCommand {
  @Mixin ReachPrinter reachPrinter = new ReachPrinter();

  @Option(
      names = "--peer",
      paramLabel = "NAME",
      description = "The member whose columns to follow. Default: the one at --url.")
  @Nullable String peer;

  @Override
  protected Duration getPeerTimeout() {
    return CHECK_TIMEOUT;
  }

  @Override
  protected int callPeer(PeerClient client) throws IOException {
    JsonNode report =
        client.getJson(
            "/v1/network/reach" + (peer == null ? "" : "?peer=" + PeerClient.encodeSegment(peer)));
    for (JsonNode column : report.path("columns")) {
      getOut()
          .println(
              TextTable.escapeControls(
                  "%s.%s: %d of %s members"
                      .formatted(
                          column.path("table").asText(),
                          column.path("column").asText(),
                          column.path("reached").size(),
                          report.path("member_count").asText())));
      List<String> copies =
          column.path("reached").propertyStream().map(NetworkReachCommand::formatCopies).toList();
      if (!copies.isEmpty()) {
        reachPrinter.printGroup("arrives at", copies, getOut());
      }
      for (JsonNode loss : column.path("lost_at")) {
        getOut()
            .println(
                TextTable.escapeControls(
                    "  lost at "
                        + loss.path("mapping").asText()
                        + ": "
                        + loss.path("detail").asText()));
      }
    }
    getOut().println("version " + report.path("version").asText());
    return Main.EXIT_SUCCESS;
  }

  private static String formatCopies(Map.Entry<String, JsonNode> member) {
    return member.getKey()
        + " ("
        + String.join(", ", AnswerPrinter.listTexts(member.getValue()))
        + ")";
  }
}
