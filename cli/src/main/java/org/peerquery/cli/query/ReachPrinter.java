package org.peerquery.cli.query;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.util.List;
import org.peerquery.cli.TextTable;
import picocli.CommandLine.Option;

/** Prints whose rows reach a query or a table, which columns they lose, and who is excluded. */
public final class ReachPrinter {
  private static final int MAX_SHOWN_PEER_COUNT = 8;

  @Option(
      names = "--all-peers",
      description =
          "Names all members of each group. Default: the first " + MAX_SHOWN_PEER_COUNT + ".")
  boolean showsAllPeers;

  /** Prints the {@code tables} of a report on {@code peer}. */
  public void printTables(String peer, JsonNode tables, PrintWriter out) {
    for (JsonNode table : tables) {
      out.println(TextTable.escapeControls("table " + peer + "." + table.path("table").asText()));
      printReach(table, out);
    }
    out.println();
  }

  void printReach(JsonNode reach, PrintWriter out) {
    for (JsonNode group : reach.path("reached")) {
      List<String> lostColumns = AnswerPrinter.listTexts(group.path("lost_columns"));
      printGroup(
          lostColumns.isEmpty() ? "all columns" : "without " + String.join(", ", lostColumns),
          group.path("peers"),
          out);
    }
    if (!reach.path("unplanned").isEmpty()) {
      printGroup("not fully planned", reach.path("unplanned"), out);
    }
    for (JsonNode group : reach.path("excluded")) {
      printGroup("excluded", group.path("peers"), out);
      out.println("    " + AnswerPrinter.describeExclusion(group));
    }
  }

  private void printGroup(String label, JsonNode peers, PrintWriter out) {
    printGroup(label, AnswerPrinter.listTexts(peers), out);
  }

  public void printGroup(String label, List<String> names, PrintWriter out) {
    int shownCount = showsAllPeers ? names.size() : Math.min(names.size(), MAX_SHOWN_PEER_COUNT);
    out.println(
        TextTable.escapeControls(
            "  "
                + label
                + ": "
                + String.join(", ", names.subList(0, shownCount))
                + (shownCount < names.size()
                    ? " and " + (names.size() - shownCount) + " more"
                    : "")));
  }
}
