package org.peerquery.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.cli.query.AnswerPrinter;
import org.peerquery.client.PeerClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "layout", description = "Prints the tables and columns that a peer publishes.")
final class LayoutCommand extends ClientCommand {
  @Parameters(
      paramLabel = "PEER",
      arity = "0..1",
      description = "Any member. Default: the peer at URL.")
  @Nullable String peer;

  @Mixin GraphVersionOption graphVersion = new GraphVersionOption();

  @Override
  protected Duration getPeerTimeout() {
    return READ_TIMEOUT;
  }

  @Override
  protected int callPeer(PeerClient client) throws IOException {
    String name = peer != null ? peer : client.getJson("/v1/status").path("name").asText();
    TextTable output =
        new TextTable(
            List.of("table", "column", "type", "kind", "indexed", "references", "declarations"));
    JsonNode tables =
        client
            .getJson(
                "/v1/peers/" + PeerClient.encodeSegment(name) + graphVersion.formatQueryString())
            .path("tables");
    if (tables.isEmpty()) {
      getErr()
          .println(
              "warning: "
                  + TextTable.escapeControls(name)
                  + " publishes no table; its administrator lists them under `tables` in peer.yaml, then restarts the peer");
    }
    for (JsonNode table : tables) {
      for (JsonNode column : table.path("columns")) {
        output.addRow(
            List.of(
                table.path("name").asText(),
                column.path("name").asText(),
                column.path("type").asText(),
                column.path("local").asBoolean() ? "local" : "shared",
                column.path("indexed").asBoolean() ? "yes" : "",
                column.path("references").asText("")
                    + (column.path("referenced_column").isTextual()
                        ? "." + column.path("referenced_column").asText()
                        : ""),
                describeDeclarations(table, column)));
      }
    }
    output.printTo(getOut());
    tables.forEach(this::printTableDeclarations);
    return Main.EXIT_SUCCESS;
  }

  private static String describeDeclarations(JsonNode table, JsonNode column) {
    String name = column.path("name").asText();
    List<String> declarations = new ArrayList<>();
    if (AnswerPrinter.listTexts(table.path("primary_key")).contains(name)) {
      declarations.add("primary key");
    }
    if (AnswerPrinter.listTexts(table.path("record_columns")).contains(name)) {
      declarations.add("record");
    }
    if (column.path("peer_scoped").asBoolean()) {
      declarations.add("peer-scoped");
    }
    if (column.hasNonNull("default")) {
      declarations.add("default " + column.path("default"));
    }
    return String.join(", ", declarations);
  }

  private void printTableDeclarations(JsonNode table) {
    String name = TextTable.escapeControls(table.path("name").asText());
    if (table.hasNonNull("link")) {
      getOut()
          .printf(
              "%nLink of %s: %s%n", name, TextTable.escapeControls(table.path("link").asText()));
    }
    if (table.hasNonNull("code_rows")) {
      getOut().printf("%nCode table %s:%n", name);
      TextTable rows = new TextTable(table.path("columns").findValuesAsText("name"));
      for (JsonNode row : table.path("code_rows")) {
        rows.addRow(row.valueStream().map(cell -> cell.asText("")).toList());
      }
      rows.printTo(getOut());
    }
  }
}
