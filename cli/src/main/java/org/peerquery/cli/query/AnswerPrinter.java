package org.peerquery.cli.query;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import org.peerquery.cli.TextTable;

/** Prints the JSON answer of {@code POST /v1/query} for a terminal. */
public final class AnswerPrinter {
  private AnswerPrinter() {}

  public static boolean isComplete(JsonNode answer) {
    return answer.path("status").asText().equals("complete");
  }

  public static void printTable(JsonNode answer, PrintWriter out) {
    List<String> header = new ArrayList<>(listTexts(answer.path("columns")));
    header.add("(source)");
    TextTable table = new TextTable(header);
    JsonNode rows = answer.path("rows");
    for (int index = 0; index < rows.size(); index++) {
      List<String> cells = new ArrayList<>();
      rows.get(index).forEach(cell -> cells.add(formatCell(cell)));
      cells.add(String.join(", ", listTexts(answer.path("sources").path(index))));
      table.addRow(cells);
    }
    table.printTo(out);
  }

  /** Prints the status and the version, then each unreached peer and each warning. */
  public static void printStatus(JsonNode answer, PrintWriter out) {
    int excludedCount =
        answer.path("excluded").valueStream().mapToInt(group -> group.path("peers").size()).sum();
    out.printf(
        "status: %s, version: %s, rows: %s, peers covered: %s, unreached: %s%s%n",
        answer.path("status").asText(),
        answer.path("version").asText(),
        answer.path("row_count").asLong(answer.path("rows").size()),
        answer.path("covered").size(),
        answer.path("unreached").size(),
        excludedCount > 0 ? ", excluded: " + excludedCount : "");
    for (JsonNode peer : answer.path("unreached")) {
      out.println("unreached: " + describeUnreached(peer));
    }
    if (answer.path("unreached").findValuesAsText("reason").contains("timeout")) {
      out.println(
          "hint: raise --timeout-ms, or run 'peerquery explain' with the same SQL to find missing indexes");
    }
    if (answer.path("limit_reached").asBoolean()) {
      out.println("note: LIMIT has cut the answer; more rows match");
    }
    if (answer.has("confirmed_at")) {
      out.println(
          "note: no majority of the voters answered, so changes after "
              + answer.path("confirmed_at").asText()
              + " may be missing");
    }
    printWarnings(answer, out);
  }

  /** {@code answer} must have the compact form of the coverage. */
  public static void printCoverage(JsonNode answer, PrintWriter out) {
    TextTable table = new TextTable(List.of("covered", "hops", "path"));
    for (JsonNode peer : answer.path("covered")) {
      for (JsonNode number : peer.path("paths")) {
        List<String> path = listMappings(answer.path("path_tree"), number.asInt());
        table.addRow(
            List.of(
                peer.path("peer").asText(), String.valueOf(path.size()), String.join(" < ", path)));
      }
    }
    table.printTo(out);
    for (JsonNode group : answer.path("excluded")) {
      out.printf("%nexcluded: %s%n", String.join(", ", listTexts(group.path("peers"))));
      out.println("  " + describeExclusion(group));
    }
  }

  private static List<String> listMappings(JsonNode tree, int pathNumber) {
    List<String> names = new ArrayList<>();
    for (int number = pathNumber;
        number > 0;
        number = tree.path("parents").path(number - 1).asInt()) {
      names.add(tree.path("names").path(tree.path("mappings").path(number - 1).asInt()).asText());
    }
    return names.reversed();
  }

  static String describeUnreached(JsonNode entry) {
    return entry.path("peer").asText() + " (" + entry.path("reason").asText() + ")";
  }

  static String describeExclusion(JsonNode group) {
    return TextTable.escapeControls(
        group.path("reason").asText()
            + (group.hasNonNull("mapping") ? " at " + group.path("mapping").asText() : "")
            + (group.hasNonNull("detail") ? ": " + group.path("detail").asText() : ""));
  }

  public static void printWarnings(JsonNode response, PrintWriter out) {
    listTexts(response.path("warnings"))
        .forEach(warning -> out.println("warning: " + TextTable.escapeControls(warning)));
  }

  public static List<String> listTexts(JsonNode array) {
    List<String> texts = new ArrayList<>(array.size());
    array.forEach(element -> texts.add(element.asText()));
    return texts;
  }

  public static String formatCell(JsonNode cell) {
    if (cell.isNull()) {
      return "NULL";
    }
    return cell.isBigDecimal() ? cell.decimalValue().toPlainString() : cell.asText();
  }
}
