package org.peerquery.cli.query;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Json;
import org.peerquery.model.PeerQueryException;
import picocli.CommandLine.Option;

/** The mixin of the commands that take a query's parameters. */
final class ParamsOption {
  @Option(
      names = "--params",
      paramLabel = "JSON",
      description = "A JSON array with one value for each '?'.")
  String params = "[]";

  JsonNode parseValues() {
    return parseArray("--params", params);
  }

  static JsonNode parseArray(String optionName, String json) {
    String remedy = optionName + " must be a JSON array, such as '[\"Goethe\", 1790]'";
    try {
      JsonNode values = Json.MAPPER.readTree(json);
      if (!values.isArray()) {
        throw new PeerQueryException(ErrorCode.INVALID_PARAMETER, remedy);
      }
      return values;
    } catch (JsonProcessingException exception) {
      throw new PeerQueryException(
          ErrorCode.INVALID_PARAMETER, remedy + ": " + exception.getOriginalMessage(), exception);
    }
  }
}
