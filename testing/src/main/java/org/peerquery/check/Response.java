package org.peerquery.check;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.UncheckedIOException;
import org.peerquery.model.Json;

/** An HTTP response, or with status 0 the text of the exception that ended an operation. */
record Response(int status, String body) {
  static final Response SUCCESS = new Response(200, "{}");

  JsonNode parseBody() {
    try {
      return Json.MAPPER.readTree(body);
    } catch (JsonProcessingException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  long parseVersion() {
    return parseBody().required("version").asLong();
  }
}
