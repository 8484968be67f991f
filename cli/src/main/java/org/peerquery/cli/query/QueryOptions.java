package org.peerquery.cli.query;

import com.fasterxml.jackson.databind.node.ObjectNode;
import org.jspecify.annotations.Nullable;
import org.peerquery.cli.GraphVersionOption;
import org.peerquery.model.Json;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The mixin of the commands that send a query. */
final class QueryOptions {
  @Parameters(paramLabel = "SQL", description = "A SELECT over the peer's tables.")
  String sql = "";

  @Mixin ParamsOption params = new ParamsOption();

  @Option(
      names = "--timeout-ms",
      paramLabel = "N",
      description = "Returns a partial answer after N milliseconds. Default: 5000.")
  @Nullable Long timeoutMillis;

  @Mixin GraphVersionOption graphVersion = new GraphVersionOption();

  ObjectNode createRequest() {
    ObjectNode request = Json.MAPPER.createObjectNode().put("sql", sql);
    request.set("params", params.parseValues());
    if (timeoutMillis != null) {
      request.put("timeout_ms", timeoutMillis);
    }
    if (graphVersion.version != null) {
      request.put("version", graphVersion.version);
    }
    return request;
  }
}
