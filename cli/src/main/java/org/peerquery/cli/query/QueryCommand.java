package org.peerquery.cli.query;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.Writer;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.peerquery.cli.ClientCommand;
import org.peerquery.cli.Main;
import org.peerquery.client.PeerClient;
import org.peerquery.model.Json;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "query",
    description = "Asks the network a query in one peer's layout.",
    footer = "%nExit status: 0 for a complete answer, 3 for a partial one, 1 or 2 for an error.")
public final class QueryCommand extends ClientCommand {
  enum Format {
    TABLE,
    JSON,
    CSV
  }

  private record AnswerStatus(@Nullable String status) {}

  @Mixin QueryOptions query = new QueryOptions();

  @Option(
      names = "--format",
      paramLabel = "table|json|csv",
      description = "With csv, the status and the version go to standard error. Default: table.")
  Format format = Format.TABLE;

  @Option(
      names = "--coverage",
      description =
          "Lists the covered peers with their paths, and the excluded ones with the reason.")
  boolean printsCoverage;

  @Option(
      names = "--provenance",
      description =
          "Adds what a citation needs to json or csv: the query, the asking peer, the time, both versions, the coverage and a digest.")
  boolean printsProvenance;

  @Override
  protected Duration getPeerTimeout() {
    return query.getTimeout();
  }

  @Override
  protected int callPeer(PeerClient client) throws IOException {
    ObjectNode request = query.createRequest();
    if (format != Format.JSON) {
      request.put("coverage", "compact");
    }
    String response = client.postForText("/v1/query", request);
    boolean isComplete = readStatus(response).equals("complete");
    Citation citation =
        printsProvenance
            ? Citation.createCitation(
                request,
                Citation.fetchPeerName(client),
                CsvPrinter.printCsv(Json.MAPPER.readTree(response), Writer.nullWriter()))
            : null;
    switch (format) {
      case JSON ->
          getOut()
              .println(
                  citation == null ? response.stripTrailing() : addCitation(response, citation));
      case CSV -> printCsv(Json.MAPPER.readTree(response), citation);
      case TABLE -> printTable(Json.MAPPER.readTree(response));
    }
    return isComplete ? Main.EXIT_SUCCESS : Main.EXIT_PARTIAL;
  }

  /** Reads {@code response} to its end, so that a truncated one fails, but builds no tree. */
  private static String readStatus(String response) throws IOException {
    return String.valueOf(Json.MAPPER.readValue(response, AnswerStatus.class).status());
  }

  /** Inserts the fields without reformatting {@code response}, which is a JSON object. */
  private static String addCitation(String response, Citation citation) throws IOException {
    String fields = Json.MAPPER.writeValueAsString(citation.createFields());
    return fields.substring(0, fields.length() - 1) + "," + response.strip().substring(1);
  }

  private void printCsv(JsonNode answer, @Nullable Citation citation) throws IOException {
    CsvPrinter.printCsv(
        citation == null ? answer : CsvPrinter.addProvenance(answer, citation), getOut());
    AnswerPrinter.printStatus(answer, getErr());
  }

  private void printTable(JsonNode answer) {
    AnswerPrinter.printTable(answer, getOut());
    getOut().println();
    if (printsCoverage) {
      AnswerPrinter.printCoverage(answer, getOut());
      getOut().println();
    }
    AnswerPrinter.printStatus(answer, getOut());
  }
}
