package org.peerquery.cli.query;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.cli.Main;
import org.peerquery.cli.ReportingCommand;
import org.peerquery.model.Json;
import org.peerquery.model.Query;
import org.peerquery.model.Row;
import org.peerquery.model.Values;
import org.peerquery.reference.NetworkData;
import org.peerquery.reference.NetworkDirectory;
import org.peerquery.reference.ReferenceAnswer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "reference",
    description =
        "Computes a query's answer from a network's files, with no running peer. It reads all rows into memory.",
    footer = "%nExit status: 0 for a final answer, 4 if more rows may exist, 1 or 2 for an error.")
public final class ReferenceCommand extends ReportingCommand {
  private static final int EXIT_NOT_FINAL = 4;

  @Parameters(
      index = "0",
      paramLabel = "NETWORK",
      description = "A directory with peers/ and mappings/.")
  Path networkDirectory = Path.of("");

  @Parameters(index = "1", paramLabel = "SQL", description = "A SELECT over the peer's tables.")
  String sql = "";

  @Option(names = "--peer", required = true, paramLabel = "PEER", description = "The asking peer.")
  String peer = "";

  @Mixin ParamsOption params = new ParamsOption();

  private record Result(List<String> columns, List<List<@Nullable Object>> rows) {}

  @Override
  public Integer call() throws IOException {
    List<@Nullable Object> values = new ArrayList<>();
    for (JsonNode value : params.parseValues()) {
      values.add(Json.MAPPER.treeToValue(value, Object.class));
    }
    NetworkDirectory directory = NetworkDirectory.scanDirectory(networkDirectory);
    // An unknown peer is reported before any database opens.
    directory.getPeerConfigFile(peer);
    NetworkData network = NetworkData.loadNetwork(directory);
    Query query = network.parseQuery(peer, sql, values);
    ReferenceAnswer answer = network.chaseStoredRows().evaluateQuery(peer, query);
    getOut()
        .println(
            Json.MAPPER.writeValueAsString(
                new Result(
                    answer.columns(),
                    answer.rows().stream().map(ReferenceCommand::toJsonCells).toList())));
    if (answer.isFinal()) {
      return Main.EXIT_SUCCESS;
    }
    getErr()
        .println(
            "peerquery: the mappings into '"
                + peer
                + "' still yielded new rows at the limits of the chase. The rows above are true, but more may exist. 'peerquery network check' names the cycles that can cause this.");
    return EXIT_NOT_FINAL;
  }

  private static List<@Nullable Object> toJsonCells(Row row) {
    List<@Nullable Object> cells = new ArrayList<>(row.toList());
    cells.replaceAll(cell -> cell instanceof LocalDate ? Values.formatValue(cell) : cell);
    return cells;
  }
}
