package org.peerquery.server;

import static org.peerquery.server.JsonArrays.writeObjects;
import static org.peerquery.server.JsonArrays.writeStrings;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Column;
import org.peerquery.model.Layout;
import org.peerquery.model.Manifest;
import org.peerquery.model.Row;
import org.peerquery.model.Table;
import org.peerquery.model.Values;
import org.peerquery.server.http.ApiResponse;

/** Writes a layout as the schema {@code Layout} of openapi.yaml. */
final class LayoutJson {
  private LayoutJson() {}

  static ApiResponse encodeLayout(String peer, Layout layout, @Nullable Manifest manifest) {
    return ApiResponse.ofFields(
        200,
        json -> {
          json.writeStringField("name", peer);

          if (manifest != null) {
            json.writeObjectFieldStart("snapshot");
            SnapshotRoutes.writeSnapshot(json, manifest);
            json.writeEndObject();
          }
          writeObjects(json, "tables", layout.tables(), table -> writeTable(json, table));
        });
  }

  private static void writeTable(JsonGenerator json, Table table) throws IOException {
    json.writeStringField("name", table.name());
    writeObjects(json, "columns", table.columns(), column -> writeColumn(json, column));
    writeStrings(json, "primary_key", listNames(table, table.primaryKey()));
    writeStrings(json, "record_columns", listNames(table, table.recordColumns()));
    json.writeStringField("link", table.linkTemplate());
    List<Row> codeRows = table.codeRows();
    if (codeRows == null) {
      json.writeNullField("code_rows");
      return;
    }
    json.writeArrayFieldStart("code_rows");
    for (Row row : codeRows) {
      json.writeStartArray();
      for (Object cell : row.toList()) {
        writeValue(json, cell);
      }
      json.writeEndArray();
    }
    json.writeEndArray();
  }

  private static void writeColumn(JsonGenerator json, Column column) throws IOException {
    json.writeStringField("name", column.name());
    json.writeStringField("type", column.type().getWireName());
    json.writeBooleanField("local", column.local());
    json.writeBooleanField("indexed", column.indexed());
    json.writeStringField("references", column.referencedTable());
    json.writeStringField("referenced_column", column.referencedColumn());
    json.writeBooleanField("peer_scoped", column.peerScoped());
    json.writeFieldName("default");
    writeValue(json, column.defaultValue());
  }

  private static List<String> listNames(Table table, List<Integer> columnIndexes) {
    return columnIndexes.stream().map(index -> table.columns().get(index).name()).toList();
  }

  private static void writeValue(JsonGenerator json, @Nullable Object value) throws IOException {
    switch (value) {
      case null -> json.writeNull();
      case Boolean truth -> json.writeBoolean(truth);
      case Number _ -> json.writeNumber(Values.formatValue(value));
      default -> json.writeString(Values.formatValue(value));
    }
  }
}
