package org.peerquery.coordinate;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import org.peerquery.model.RetainedNames;
import org.peerquery.proto.ServiceProto;
import org.peerquery.trace.Trace;

/** Writes the JSON of {@code POST /v1/trace}. */
final class TraceWriter {
  private TraceWriter() {}

  static ServiceProto.QueryReply writeTrace(long version, Trace trace) {
    return ServiceProto.QueryReply.newBuilder()
        .setJson(JsonFragment.renderFragment(json -> writeObject(json, version, trace)))
        .build();
  }

  private static void writeObject(JsonGenerator json, long version, Trace trace)
      throws IOException {
    json.writeStartObject();
    json.writeNumberField("version", version);
    json.writeArrayFieldStart("paths");
    for (Trace.Path path : trace.paths()) {
      json.writeStartObject();
      json.writeStringField("peer", path.peer());
      JsonFragment.writeStrings(
          json, "mappings", path.mappings().stream().map(RetainedNames::removeSuffixes).toList());
      json.writeEndObject();
    }
    json.writeEndArray();
    json.writeArrayFieldStart("records");
    for (Trace.RecordName record : trace.records()) {
      json.writeStartObject();
      json.writeStringField("id", record.getId());
      json.writeStringField("url", record.getUrl());
      json.writeEndObject();
    }
    json.writeEndArray();
    json.writeArrayFieldStart("stored_rows");
    for (Trace.StoredRows table : trace.storedRows()) {
      json.writeStartObject();
      json.writeStringField("peer", table.peer());
      json.writeStringField("table", table.table());
      JsonFragment.writeStrings(json, "columns", table.columns());
      AnswerWriter.writeRows(json, table.rows());
      json.writeEndObject();
    }
    json.writeEndArray();
    JsonFragment.writeStrings(json, "warnings", trace.warnings());
    json.writeEndObject();
  }
}
