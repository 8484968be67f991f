package org.peerquery.cli.query;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Duration;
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
    switch (format) {
      case JSON -> getOut().println(response.stripTrailing());
      case CSV -> printCsv(Json.MAPPER.readTree(response));
      case TABLE -> printTable(Json.MAPPER.readTree(response));
    }
    return isComplete ? Main.EXIT_SUCCESS : Main.EXIT_PARTIAL;
  }

  /** Parses {@code response} only up to its status. */
  private static String readStatus(String response) throws IOException {
    return Json.MAPPER
        .reader()
        .without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
        .at("/status")
        .readTree(response)
        .asText();
  }

  private void printCsv(JsonNode answer) throws IOException {
    CsvPrinter.printCsv(answer, getOut());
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
