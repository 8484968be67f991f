package org.peerquery.server.http;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Json;
import org.peerquery.model.PeerQueryException;

/**
 * An authorized HTTP request. Its accessors throw {@code INVALID_REQUEST} for malformed input.
 *
 * @param client the holder of the presented token
 * @param arrivalNanos the {@link System#nanoTime} at which the request's last byte arrived
 * @param transferNanos how long the TLS handshake and the upload took before that
 * @param disconnection completes if the client disconnects before the response is written
 * @param callerCheck finds out whether the client still waits for a change
 */
@SuppressWarnings(
    "ArrayRecordComponent") // The body is passed on without a copy and never compared.
public record ApiCall(
    Client client,
    Map<String, String> pathParameters,
    QueryStringDecoder uri,
    HttpHeaders headers,
    byte[] body,
    long arrivalNanos,
    long transferNanos,
    CompletableFuture<Boolean> disconnection,
    Deadline.CallerCheck callerCheck) {
  private static final long READ_TIMEOUT_MILLIS = 5000;
  private static final long CHANGE_TIMEOUT_MILLIS = 30_000;

  /** Returns the rights of the presented token. */
  public Access access() {
    return client.access();
  }

  public String getPathParameter(String name) {
    return Objects.requireNonNull(pathParameters.get(name), name);
  }

  public @Nullable String getQueryParameter(String name) {
    List<String> values = uri.parameters().get(name);
    return values == null ? null : values.getLast();
  }

  /** Returns the query parameter {@code name}, or {@code defaultValue} if it is absent. */
  public int getIntegerParameter(String name, int minimum, int maximum, int defaultValue) {
    String text = getQueryParameter(name);
    int value =
        text == null ? defaultValue : text.matches("[0-9]{1,9}") ? Integer.parseInt(text) : -1;
    if (value < minimum || value > maximum) {
      throw new PeerQueryException(
          ErrorCode.INVALID_REQUEST,
          "%s must be an integer from %d to %d, but is '%s'"
              .formatted(name, minimum, maximum, text));
    }
    return value;
  }

  /** Returns the optional query parameter {@code version}. */
  public OptionalLong getVersion() {
    return parseVersion("parameter 'version'", getQueryParameter("version"));
  }

  /** Returns the optional header {@code If-Match}, with or without the quotes of an entity tag. */
  public OptionalLong getIfMatch() {
    String value = headers.get("If-Match");
    return parseVersion(
        "header If-Match", value == null ? null : value.replaceFirst("^\"(.*)\"$", "$1"));
  }

  public String getBodyText() {
    try {
      return StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(body)).toString();
    } catch (CharacterCodingException exception) {
      throw new PeerQueryException(
          ErrorCode.INVALID_REQUEST,
          "the request body is not valid UTF-8; save it with that encoding",
          exception);
    }
  }

  /**
   * Returns the body, which must be a JSON object. Call it on a worker, because the first call
   * loads the object mapper, which takes over 100 ms.
   */
  public JsonNode getBodyJson() {
    try {
      JsonNode json = Json.MAPPER.readTree(body);
      if (!json.isObject()) {
        throw new PeerQueryException(
            ErrorCode.INVALID_REQUEST, "the request body must be a JSON object");
      }
      return json;
    } catch (JsonProcessingException exception) {
      throw new PeerQueryException(
          ErrorCode.INVALID_REQUEST,
          "the request body is not valid JSON: " + exception.getOriginalMessage(),
          exception);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Returns a deadline that a disconnect of the client cancels. */
  public Deadline createDeadline(long timeoutMillis) {
    return cancelOnDisconnection(Deadline.afterMillis(timeoutMillis));
  }

  private Deadline cancelOnDisconnection(Deadline deadline) {
    var _ = disconnection.thenRun(deadline::cancel);
    return deadline;
  }

  /** Returns the deadline of a read from the registry. */
  public Deadline createReadDeadline() {
    return createDeadline(READ_TIMEOUT_MILLIS);
  }

  /** Returns the deadline of a change in the registry, which may have to outlast an election. */
  public Deadline createChangeDeadline() {
    return cancelOnDisconnection(
        Deadline.createForCaller(arrivalNanos, CHANGE_TIMEOUT_MILLIS, callerCheck));
  }

  private static OptionalLong parseVersion(String description, @Nullable String text) {
    if (text == null) {
      return OptionalLong.empty();
    }
    if (!text.matches("[0-9]{1,18}")) {
      throw new PeerQueryException(
          ErrorCode.INVALID_REQUEST,
          description + " is '" + text + "'; expected a version, which is a non-negative integer");
    }
    return OptionalLong.of(Long.parseLong(text));
  }
}
