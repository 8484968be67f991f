package org.peerquery.server;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.List;

/** Writes the array fields of a streamed JSON object. */
final class JsonArrays {
  interface ElementWriter<T> {
    void writeFields(T element) throws IOException;
  }

  private JsonArrays() {}

  static void writeStrings(JsonGenerator json, String fieldName, List<String> elements)
      throws IOException {
    json.writeFieldName(fieldName);
    json.writeArray(elements.toArray(String[]::new), 0, elements.size());
  }

  static <T> void writeObjects(
      JsonGenerator json, String fieldName, List<T> elements, ElementWriter<T> writer)
      throws IOException {
    json.writeArrayFieldStart(fieldName);
    for (T element : elements) {
      json.writeStartObject();
      writer.writeFields(element);
      json.writeEndObject();
    }
    json.writeEndArray();
  }
}
