package org.peerquery.cli.mapping;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.peerquery.cli.ClientCommand;
import org.peerquery.cli.Main;
import org.peerquery.cli.TextTable;
import org.peerquery.cli.query.ReachPrinter;
import org.peerquery.client.PeerClient;
import org.peerquery.lint.Finding;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "check",
    description =
        "Prints whose rows reach each table of one peer, the peers whose removal would split the network, and the warnings of all mappings in the current version.",
    footer = "%nExit status: 0 unless a mapping is broken, 3 if one is, 1 or 2 for an error.")
final class NetworkCheckCommand extends ClientCommand {
  @Mixin ReachPrinter reachPrinter = new ReachPrinter();

  @Option(
      names = "--peer",
      paramLabel = "NAME",
      description = "The member whose tables to show. Default: the one at --url.")
  @Nullable String peer;

  @Override
  protected Duration getPeerTimeout() {
    return CHECK_TIMEOUT;
  }

  @Override
  protected int callPeer(PeerClient client) throws IOException {
    JsonNode report =
        client.getJson(
            "/v1/network/check" + (peer == null ? "" : "?peer=" + PeerClient.encodeSegment(peer)));
    reachPrinter.printTables(report.path("peer").asText(), report.path("tables"), getOut());
    for (JsonNode critical : report.path("critical_peers")) {
      getOut()
          .println(
              TextTable.escapeControls(
                  "critical_peer: without the mappings of "
                      + critical.path("peer").asText()
                      + ", "
                      + critical.path("detail").asText()));
    }
    for (JsonNode finding : report.path("findings")) {
      getOut()
          .println(
              TextTable.escapeControls(
                  finding.path("kind").asText() + ": " + finding.path("message").asText()));
    }
    getOut()
        .println(
            "version "
                + report.path("version").asText()
                + ", mappings: "
                + report.path("mapping_count").asText()
                + ", warnings: "
                + report.path("findings").size());
    return report
            .path("findings")
            .findValuesAsText("kind")
            .contains(Finding.Kind.BROKEN_MAPPING.getWireName())
        ? Main.EXIT_PARTIAL
        : Main.EXIT_SUCCESS;
  }
}
