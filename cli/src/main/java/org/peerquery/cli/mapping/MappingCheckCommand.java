package org.peerquery.cli.mapping;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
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
    name = "check",
    description =
        "Checks a mapping, runs it on a sample of its source's rows, and shows whose rows would reach its target, without saving it. Exit status 3 if the source gave no sample.")
final class MappingCheckCommand extends ClientCommand {
  @Mixin MappingFileOption file = new MappingFileOption();
  @Mixin ReachPrinter reachPrinter = new ReachPrinter();

  @Option(
      names = "--rows",
      paramLabel = "N",
      description = "Reads at most N rows for each rule. Default: 10000.")
  @Nullable Integer rowLimit;

  @Override
  protected Duration getPeerTimeout() {
    return CHECK_TIMEOUT;
  }

  @Override
  protected int callPeer(PeerClient client) throws IOException {
    String sql = file.readSql();
    JsonNode report =
        client.requestJson(
            "POST",
            "/v1/mappings/"
                + PeerClient.encodeSegment(file.getMappingName())
                + "/check"
                + (rowLimit == null ? "" : "?rows=" + rowLimit),
            sql);
    boolean isSampled = true;
    for (JsonNode rule : report.path("rules")) {
      String heading =
          TextTable.escapeControls(
              "line "
                  + rule.path("line").asText()
                  + ", "
                  + report.path("target").asText()
                  + "."
                  + rule.path("table").asText()
                  + ": ");
      if (rule.path("unreached").isTextual()) {
        isSampled = false;
        getOut()
            .println(
                heading
                    + "no sample, "
                    + report.path("source").asText()
                    + " is unreached ("
                    + rule.path("unreached").asText()
                    + ")");
      } else {
        getOut()
            .println(
                heading
                    + (rule.path("truncated").asBoolean() ? "the first " : "")
                    + rule.path("row_count").asText()
                    + " rows");
        printSample(rule);
      }
      getOut().println();
    }
    reachPrinter.printTables(report.path("target").asText(), report.path("tables"), getOut());
    getOut().println("valid in version " + report.path("version").asText() + "; nothing was saved");
    AnswerPrinter.printWarnings(report, getErr());
    return isSampled ? Main.EXIT_SUCCESS : Main.EXIT_PARTIAL;
  }

  private void printSample(JsonNode rule) {
    List<String> names = rule.path("columns").findValuesAsText("name");
    if (!names.isEmpty() && !rule.path("rows").isEmpty()) {
      TextTable rows = new TextTable(names);
      rule.path("rows")
          .forEach(row -> rows.addRow(row.valueStream().map(AnswerPrinter::formatCell).toList()));
      rows.printTo(getOut());
      getOut().println();
    }
    TextTable counts =
        new TextTable(List.of("column", "null", "invalid", "lost", "first lost value"));
    for (JsonNode column : rule.path("columns")) {
      counts.addRow(
          List.of(
              column.path("name").asText(),
              column.path("null_count").asText(),
              column.path("invalid_count").asText("?"),
              column.path("lost_count").asText(),
              column.path("lost_example").asText("")));
    }
    counts.printTo(getOut());
  }
}
