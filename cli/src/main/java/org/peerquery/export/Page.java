package org.peerquery.export;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.peerquery.model.Json;

/**
 * One response of an export. Its rows stay text until they are spooled.
 *
 * @param fields all but {@code rows} and {@code sources}
 * @param requestedCount the rows that its request asked for
 */
record Page(String text, ObjectNode fields, int requestedCount) {
  private static final ObjectReader VALUE_READER =
      Json.MAPPER.reader().without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  static Page parsePage(String text, int requestedCount) throws IOException {
    ObjectNode fields = Json.MAPPER.createObjectNode();
    try (JsonParser json = Json.MAPPER.createParser(text)) {
      json.nextToken();
      for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
        json.nextToken();
        if (name.equals("rows") || name.equals("sources")) {
          json.skipChildren();
        } else {
          fields.set(name, VALUE_READER.readTree(json));
        }
      }
    }
    if (fields.path("columns").isEmpty() || !fields.has("unreached")) {
      throw new IOException("the response is no answer");
    }
    return new Page(text, fields, requestedCount);
  }

  /** Is a missing node if this page is the whole answer, in its final order. */
  JsonNode getExport() {
    return fields.path("export");
  }

  /** Returns the reason for each unreached peer. */
  Map<String, String> getFailures() {
    Map<String, String> reasons = new TreeMap<>();
    for (JsonNode entry : fields.path("unreached")) {
      reasons.put(entry.path("peer").asText(), entry.path("reason").asText());
    }
    return reasons;
  }

  /** If members can be read again singly, a row is added for each of its sources. */
  void addRows(RowSpool spool) throws IOException, SQLException {
    boolean isSeparable = getExport().path("separable").asBoolean();
    try (JsonParser rows = openArray("rows");
        JsonParser sources = openArray("sources")) {
      while (rows.nextToken() == JsonToken.START_ARRAY) {
        JsonNode cells = VALUE_READER.readTree(rows);
        sources.nextToken();
        List<String> peers = new ArrayList<>();
        for (String peer = sources.nextTextValue(); peer != null; peer = sources.nextTextValue()) {
          peers.add(peer);
        }
        if (isSeparable && !peers.isEmpty()) {
          for (String peer : peers) {
            spool.addRow(cells, List.of(peer));
          }
        } else {
          spool.addRow(cells, peers);
        }
      }
    }
  }

  private JsonParser openArray(String fieldName) throws IOException {
    JsonParser json = Json.MAPPER.createParser(text);
    json.nextToken();
    for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
      json.nextToken();
      if (name.equals(fieldName)) {
        return json;
      }
      json.skipChildren();
    }
    throw new IOException("the response lacks the field " + fieldName);
  }
}
