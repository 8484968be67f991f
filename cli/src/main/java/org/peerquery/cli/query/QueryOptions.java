package org.peerquery.cli.query;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import java.math.BigDecimal;
import java.time.Duration;
import org.peerquery.cli.GraphVersionOption;
import org.peerquery.model.Json;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The mixin of the commands that send a query. */
final class QueryOptions {
  private static final long DEFAULT_TIMEOUT_MILLIS = 5000;

  @Parameters(paramLabel = "SQL", description = "A SELECT over the peer's tables.")
  String sql = "";

  @Mixin ParamsOption params = new ParamsOption();

  @Option(
      names = "--timeout-ms",
      paramLabel = "N",
      description =
          "A peer that has not replied after N milliseconds is unreached. Default: ${DEFAULT-VALUE}.")
  long timeoutMillis;

  @Option(
      names = "--max-staleness-ms",
      paramLabel = "N",
      description =
          "While most voters are down, uses a version that was confirmed in the last N milliseconds.")
  long maxStalenessMillis;

  @Mixin GraphVersionOption graphVersion = new GraphVersionOption();

  QueryOptions() {
    this(DEFAULT_TIMEOUT_MILLIS);
  }

  QueryOptions(long defaultTimeoutMillis) {
    timeoutMillis = defaultTimeoutMillis;
  }

  /** The peer refuses a value outside of its range at once. */
  Duration getTimeout() {
    return Duration.ofMillis(Math.clamp(timeoutMillis, 0, Integer.MAX_VALUE));
  }

  ObjectNode createRequest() {
    ObjectNode request = Json.MAPPER.createObjectNode().put("sql", sql);
    ArrayNode values = request.putArray("params");
    for (JsonNode value : params.parseValues()) {
      if (value.isBigDecimal() && value.decimalValue().scale() <= 0) {
        // Without an exponent, the peer would read 1e1 as the integer 10.
        BigDecimal number = value.decimalValue();
        values.addRawValue(new RawValue(number.unscaledValue() + "e" + -(long) number.scale()));
      } else {
        values.add(value);
      }
    }
    request.put("timeout_ms", timeoutMillis);
    if (maxStalenessMillis != 0) {
      request.put("max_staleness_ms", maxStalenessMillis);
    }
    if (graphVersion.version != null) {
      request.put("version", graphVersion.version);
    }
    return request;
  }
}
