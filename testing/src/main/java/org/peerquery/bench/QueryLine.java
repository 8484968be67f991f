package org.peerquery.bench;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.peerquery.generate.GeneratedNetwork;
import org.peerquery.generate.LetterQuery;
import org.peerquery.generate.Workload;
import org.peerquery.model.Json;

/** One line of a query file. {@code peer} asks the query, and {@code kind} groups the report. */
public record QueryLine(String peer, String sql, List<@Nullable Object> params, String kind) {
  public static final String FILE_NAME = "queries.jsonl";

  public QueryLine {
    Objects.requireNonNull(peer, "the field peer is missing");
    Objects.requireNonNull(sql, "the field sql is missing");
    params = Objects.requireNonNullElse(params, List.of());
    kind = Objects.requireNonNullElse(kind, "query");
  }

  /** Writes the first {@code queryCount} queries of the mix of {@code network}. */
  public static void writeFile(GeneratedNetwork network, int queryCount, Path file)
      throws IOException {
    Workload workload = new Workload(network, network.getSpec().seed());
    try (Writer out = Files.newBufferedWriter(file)) {
      for (int index = 0; index < queryCount; index++) {
        QueryLine line = formatQuery(network, workload.drawQuery());
        out.write(Json.MAPPER.writeValueAsString(line) + "\n");
      }
    }
  }

  static QueryLine formatQuery(GeneratedNetwork network, LetterQuery query) {
    LetterQuery.Statement statement = query.formatStatement(network);
    return new QueryLine(
        network.getPeerNames().get(query.asker()),
        statement.sql(),
        statement.params(),
        Report.formatName(query.kind()));
  }
}
