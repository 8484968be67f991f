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
    name = "trace",
    description =
        "Shows the path of mappings and the stored values that produced one row of an answer.")
public final class TraceCommand extends ClientCommand {
  @Mixin QueryOptions query = new QueryOptions();

  @Option(
      names = "--row",
      required = true,
      paramLabel = "JSON",
      description = "A JSON array with the cells of the row.")
  String row = "";

  @Option(names = "--format", paramLabel = "text|json", description = "Default: text.")
  ExplainCommand.Format format = ExplainCommand.Format.TEXT;

  @Override
  protected Duration getPeerTimeout() {
    return query.getTimeout();
  }

  @Override
  protected int callPeer(PeerClient client) throws IOException {
    JsonNode trace =
        client.postJson(
            "/v1/trace", query.createRequest().set("row", ParamsOption.parseArray("--row", row)));
    switch (format) {
      case JSON -> getOut().println(Json.MAPPER.writeValueAsString(trace));
      case TEXT -> printTrace(trace, getOut());
    }
    return Main.EXIT_SUCCESS;
  }

  private static void printTrace(JsonNode trace, PrintWriter out) {
    for (JsonNode path : trace.path("paths")) {
      out.println(
          "path from "
              + path.path("peer").asText()
              + ": "
              + ExplainCommand.formatPath(path.path("mappings")));
    }
    for (JsonNode record : trace.path("records")) {
      String url = record.hasNonNull("url") ? " " + record.path("url").asText() : "";
      out.println(TextTable.escapeControls("record: " + record.path("id").asText() + url));
    }
    for (JsonNode stored : trace.path("stored_rows")) {
      out.println();
      out.println(
          TextTable.escapeControls(
              "stored in " + stored.path("peer").asText() + "." + stored.path("table").asText()));
      TextTable table = new TextTable(AnswerPrinter.listTexts(stored.path("columns")));
      for (JsonNode cells : stored.path("rows")) {
        table.addRow(cells.valueStream().map(AnswerPrinter::formatCell).toList());
      }
      table.printTo(out);
    }
    out.println();
    AnswerPrinter.printWarnings(trace, out);
    out.println("version: " + trace.path("version").asText());
  }
}
