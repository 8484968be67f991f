package org.peerquery.cli.query;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import org.peerquery.cli.ClientCommand;
import org.peerquery.cli.Main;
import org.peerquery.cli.TextTable;
import org.peerquery.client.PeerClient;
import org.peerquery.model.Json;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "explain",
    description =
        "Shows each peer's paths, rewritten SQL and lost columns for a query, and who is excluded, without running it.",
    footer =
        "%nA compared value is not in the SQL. It is sent as a filter on a selected column, which the peer looks up in its index.")
public final class ExplainCommand extends ClientCommand {
  enum Format {
    TEXT,
    JSON
  }

  @Mixin QueryOptions query = new QueryOptions();

  @Mixin ReachPrinter reachPrinter = new ReachPrinter();

  @Option(names = "--format", paramLabel = "text|json", description = "Default: text.")
  Format format = Format.TEXT;

  @Override
  protected Duration getPeerTimeout() {
    return query.getTimeout();
  }

  @Override
  protected int callPeer(PeerClient client) throws IOException {
    JsonNode explanation = client.postJson("/v1/explain", query.createRequest());
    if (format == Format.JSON) {
      getOut().println(Json.MAPPER.writeValueAsString(explanation));
    } else {
      printExplanation(explanation, getOut());
    }
    return Main.EXIT_SUCCESS;
  }

  private void printExplanation(JsonNode explanation, PrintWriter out) {
    for (JsonNode goal : explanation.path("goals")) {
      printLine(
          out,
          "goal at "
              + goal.path("peer").asText()
              + " ("
              + formatCounts(goal)
              + "): "
              + goal.path("sql").asText());
      for (JsonNode subquery : goal.path("subqueries")) {
        printPeer(out, subquery);
        subquery.path("sql").forEach(sql -> printLine(out, "    " + sql.asText()));
      }
      for (JsonNode peer : goal.path("unplanned")) {
        printPeer(out, peer);
        printLine(out, "    unreached: " + peer.path("reason").asText());
      }
      out.println();
    }
    out.println("members");
    reachPrinter.printReach(explanation, out);
    out.println();
    for (JsonNode index : explanation.path("missing_indexes")) {
      printLine(
          out,
          "missing index at "
              + index.path("peer").asText()
              + ": "
              + index.path("table").asText()
              + " ("
              + index.path("column").asText()
              + switch (index.path("use").asText()) {
                case "prefix" -> "), for prefixes";
                case "order" -> "), for ranges and ORDER BY";
                default -> ")";
              });
    }
    if (!explanation.path("missing_indexes").isEmpty()) {
      out.println(
          "hint: for a large table, ask that member to create the index (see Indexes in docs/databases.md), or filter and ORDER BY an indexed column");
    }
    AnswerPrinter.printWarnings(explanation, out);
    printLine(
        out, "version: " + explanation.path("version").asText() + ", " + formatCounts(explanation));
  }

  private static void printPeer(PrintWriter out, JsonNode peer) {
    printLine(out, "  " + peer.path("peer").asText());
    for (JsonNode path : peer.path("paths")) {
      printLine(out, "    path: " + formatPath(path));
    }
  }

  static String formatPath(JsonNode mappings) {
    return mappings.isEmpty()
        ? "(stored rows)"
        : String.join(" < ", AnswerPrinter.listTexts(mappings));
  }

  private static String formatCounts(JsonNode node) {
    return "rewritings made: "
        + node.path("rewritings_made").asText()
        + ", pruned: "
        + node.path("rewritings_pruned").asText();
  }

  private static void printLine(PrintWriter out, String line) {
    out.println(TextTable.escapeControls(line));
  }
}
