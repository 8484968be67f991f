package org.peerquery.server.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletionException;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.slf4j.LoggerFactory;

/** An HTTP response that is complete in memory. */
@SuppressWarnings(
    "ArrayRecordComponent") // The body is passed on without a copy and never compared.
public record ApiResponse(
    int status, String contentType, byte[] body, Map<String, String> headers) {
  public static final String JSON_TYPE = "application/json";
  public static final String TEXT_TYPE = "text/plain; charset=utf-8";

  /** The header's smallest delay. A refusal holds back an asking peer for less than that. */
  static final String RETRY_AFTER_SECONDS = "1";

  private static final JsonFactory JSON_FACTORY = new JsonFactory();

  /** Writes the fields of one JSON object. */
  public interface FieldWriter {
    void writeFields(JsonGenerator json) throws IOException;
  }

  /** Streams a JSON object, so that an ordinary peer does not load the object mapper. */
  public static ApiResponse ofFields(int status, FieldWriter writer) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (JsonGenerator json = JSON_FACTORY.createGenerator(bytes)) {
      json.writeStartObject();
      writer.writeFields(json);
      json.writeEndObject();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return new ApiResponse(status, JSON_TYPE, bytes.toByteArray(), Map.of());
  }

  public static ApiResponse ofText(String text) {
    return new ApiResponse(200, TEXT_TYPE, text.getBytes(StandardCharsets.UTF_8), Map.of());
  }

  public static ApiResponse ofError(ErrorCode code, String message) {
    ApiResponse response =
        ofFields(
            code.getHttpStatus(),
            json -> {
              json.writeObjectFieldStart("error");
              json.writeStringField("code", code.getWireName());
              json.writeStringField("message", message);
              json.writeEndObject();
            });
    return switch (code) {
      case UNAUTHENTICATED -> response.withHeader("WWW-Authenticate", "Bearer");
      case OVERLOADED -> response.withHeader("Retry-After", RETRY_AFTER_SECONDS);
      default -> response;
    };
  }

  static ApiResponse ofFailure(Throwable failure) {
    if (failure instanceof CompletionException && failure.getCause() != null) {
      return ofFailure(failure.getCause());
    }
    if (failure instanceof PeerQueryException coded) {
      return ofError(coded.getCode(), String.valueOf(coded.getMessage()));
    }
    LoggerFactory.getLogger(ApiResponse.class).error("An HTTP request failed", failure);
    return ofError(ErrorCode.INTERNAL_ERROR, "internal error; the peer's log has the details");
  }

  public ApiResponse withHeader(String name, String value) {
    Map<String, String> extended = new LinkedHashMap<>(headers);
    extended.put(name, value);
    return new ApiResponse(status, contentType, body, extended);
  }

  FullHttpResponse toHttpResponse(boolean keepsAlive) {
    FullHttpResponse encoded =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(status), Unpooled.wrappedBuffer(body));
    HttpHeaders encodedHeaders =
        encoded
            .headers()
            .set("Content-Type", contentType)
            .setInt("Content-Length", body.length)
            .set("Cache-Control", "no-store")
            .set("X-Content-Type-Options", "nosniff");
    headers.forEach(encodedHeaders::set);
    HttpUtil.setKeepAlive(encoded, keepsAlive);
    return encoded;
  }
}
