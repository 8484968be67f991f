package org.peerquery.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import org.peerquery.client.Json;
import org.peerquery.client.PeerClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "query",
    description = "Asks the network a query in one peer's layout.",
    footer = "%nExit status: 0 for a complete answer, 3 for a partial one, 1 or 2 for an error.")
final class QueryCommand extends ClientCommand {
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
      description = "Lists the covered peers and their paths below the table.")
  boolean printsCoverage;

  @Override
  int callPeer(PeerClient client) throws IOException {
    JsonNode answer = client.postJson("/v1/query", query.createRequest());
    switch (format) {
      case JSON -> getOut().println(Json.MAPPER.writeValueAsString(answer));
      case CSV -> {
        CsvPrinter.printCsv(answer, getOut());
        AnswerPrinter.printStatus(answer, getErr());
      }
      case TABLE -> {
        AnswerPrinter.printTable(answer, getOut());
        getOut().println();
        if (printsCoverage) {
          AnswerPrinter.printCoverage(answer, getOut());
          getOut().println();
        }
        AnswerPrinter.printStatus(answer, getOut());
      }
    }
    return AnswerPrinter.isComplete(answer) ? Main.EXIT_SUCCESS : Main.EXIT_PARTIAL;
  }
}
