package org.peerquery.postgres.statement;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Json;

/** Reads the JSON of an answer. Its rows are decoded one at a time, as they are sent. */
final class AnswerJson {
  private static final int MAX_NAMED_PEERS = 20;
  private static final int ROW_COPY_COUNT = 3;
  private static final Set<String> SUMMARY_FIELDS =
      Set.of("status", "version", "data_version", "query_id", "warnings", "unreached");
  private static final ObjectReader FIELD_READER =
      Json.MAPPER.reader().without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  private final byte[] body;
  private final ObjectNode summary = Json.MAPPER.createObjectNode();
  private final Map<String, String> fullNames = new TreeMap<>();
  private int rowsOffset;
  private long maxRowBytes;

  AnswerJson(byte[] body) {
    this.body = body;
    try (JsonParser json = Json.MAPPER.createParser(body)) {
      json.nextToken();
      for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
        json.nextToken();
        if (name.equals("rows")) {
          rowsOffset = (int) json.currentTokenLocation().getByteOffset();
          skipRows(json);
        } else if (SUMMARY_FIELDS.contains(name)) {
          summary.set(name, FIELD_READER.readTree(json));
        } else if (name.equals("full_names")) {
          FIELD_READER
              .<JsonNode>readTree(json)
              .forEachEntry((peer, fullName) -> fullNames.put(peer, fullName.asText()));
        } else {
          json.skipChildren();
        }
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    summary.path("unreached").forEach(peer -> ((ObjectNode) peer).retain("peer", "reason"));
  }

  boolean isComplete() {
    return summary.path("status").asText().equals("complete");
  }

  long getVersion() {
    return summary.path("version").asLong();
  }

  /** Returns the memory of the answer, with that for converting its longest row. */
  long getByteCount() {
    return body.length + ROW_COPY_COUNT * maxRowBytes;
  }

  Map<String, String> getFullNames() {
    return fullNames;
  }

  List<String> listWarnings() {
    return summary.path("warnings").valueStream().map(JsonNode::asText).toList();
  }

  /** Returns the JSON without the rows and the paths. */
  String formatSummary() {
    return summary.toString();
  }

  String describeUnreached() {
    JsonNode unreached = summary.path("unreached");
    int otherCount = unreached.size() - MAX_NAMED_PEERS;
    return unreached
        .valueStream()
        .limit(MAX_NAMED_PEERS)
        .map(peer -> peer.path("peer").asText() + " (" + peer.path("reason").asText() + ")")
        .collect(
            Collectors.joining(
                ", ",
                "rows may be missing from ",
                otherCount > 0 ? " and " + otherCount + " more peers" : ""));
  }

  Iterator<List<@Nullable String>> readRows() {
    try {
      JsonParser json = Json.MAPPER.createParser(body, rowsOffset, body.length - rowsOffset);
      json.nextToken();
      json.nextToken();
      return new Iterator<>() {
        @Override
        public boolean hasNext() {
          return json.hasToken(JsonToken.START_ARRAY);
        }

        @Override
        public List<@Nullable String> next() {
          return readRow(json);
        }
      };
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private void skipRows(JsonParser json) throws IOException {
    while (json.nextToken() == JsonToken.START_ARRAY) {
      long startOffset = json.currentTokenLocation().getByteOffset();
      json.skipChildren();
      maxRowBytes =
          Math.max(maxRowBytes, json.currentTokenLocation().getByteOffset() - startOffset);
    }
  }

  private static List<@Nullable String> readRow(JsonParser json) {
    try {
      List<@Nullable String> cells = new ArrayList<>();
      while (json.nextToken() != JsonToken.END_ARRAY) {
        cells.add(
            switch (json.currentToken()) {
              case VALUE_NULL -> null;
              case VALUE_TRUE -> "t";
              case VALUE_FALSE -> "f";
              default -> json.getText();
            });
      }
      json.nextToken();
      return cells;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
