package org.peerquery.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Json;
import org.peerquery.model.PeerQueryException;

/**
 * A blocking client of one peer's HTTP API. Thread-safe. Every method but {@link #sendRequest}
 * throws an error response as a {@link PeerQueryException}.
 */
public final class PeerClient implements AutoCloseable {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(11);
  private static final int MAX_PORT = 65_535;
  private static final int CONFIRMATION_STATUS = 202;

  private final HttpClient httpClient;
  private final String url;
  private final String token;
  private final Duration timeout;

  public PeerClient(String url, String token, @Nullable Path caFile) throws IOException {
    this(HttpClients.createHttpClient(url, caFile), url, token, DEFAULT_TIMEOUT);
  }

  private PeerClient(HttpClient httpClient, String url, String token, Duration timeout) {
    if (!isValidUrl(url)) {
      throw new PeerQueryException(
          ErrorCode.INVALID_REQUEST,
          "url '" + url + "' must have the form http://HOST:PORT or https://HOST:PORT");
    }
    if (!token.strip().matches("\\p{Graph}*")) {
      throw new PeerQueryException(
          ErrorCode.INVALID_REQUEST, "token must consist of printable ASCII characters");
    }
    this.httpClient = httpClient;
    this.url = url.replaceFirst("/+$", "");
    this.token = token.strip();
    this.timeout = timeout;
  }

  /** Returns a client of another peer that shares this one's thread and is closed with it. */
  public PeerClient withPeer(String otherUrl, String otherToken) {
    return new PeerClient(httpClient, otherUrl, otherToken, timeout);
  }

  /**
   * Returns a client that shares this one's thread and gives up on a peer that is silent for {@code
   * otherTimeout}.
   */
  public PeerClient withTimeout(Duration otherTimeout) {
    return new PeerClient(httpClient, url, token, otherTimeout);
  }

  public JsonNode runQuery(String sql, List<?> params) throws IOException {
    ObjectNode request = Json.MAPPER.createObjectNode().put("sql", sql);
    request.set("params", Json.MAPPER.valueToTree(params));
    return postJson("/v1/query", request);
  }

  public JsonNode putMapping(String name, String sql, String... headers) throws IOException {
    return requestJson("PUT", "/v1/mappings/" + encodeSegment(name), sql, headers);
  }

  public JsonNode deleteMapping(String name, String... headers) throws IOException {
    return requestJson("DELETE", "/v1/mappings/" + encodeSegment(name), "", headers);
  }

  public JsonNode getJson(String path) throws IOException {
    return requestJson("GET", path, "");
  }

  public JsonNode postJson(String path, Object body) throws IOException {
    return Json.MAPPER.readTree(postForText(path, body));
  }

  /** Sends {@code body} as JSON, and returns the response unparsed. */
  public String postForText(String path, Object body) throws IOException {
    return requestText(
        "POST", path, Json.MAPPER.writeValueAsString(body), "Content-Type", "application/json");
  }

  public JsonNode requestJson(String method, String path, String body, String... headers)
      throws IOException {
    return Json.MAPPER.readTree(requestText(method, path, body, headers));
  }

  public String requestText(String method, String path, String body, String... headers)
      throws IOException {
    HttpResponse<String> response = sendRequest(method, path, body, headers);
    if (response.statusCode() != 200) {
      throw decodeError(response);
    }
    return response.body();
  }

  /**
   * Returns the response whatever its status. {@code headers} alternates names and values. A change
   * is confirmed whenever the peer asks, so it cannot undo one that starts after this call has
   * ended.
   */
  public HttpResponse<String> sendRequest(
      String method, String path, String body, String... headers) throws IOException {
    HttpResponse<String> response = sendOnce(method, path, body, headers);
    while (response.statusCode() == CONFIRMATION_STATUS) {
      response =
          sendConfirmation(Json.MAPPER.readTree(response.body()).path("confirmation").asText());
    }
    return response;
  }

  /** An earlier attempt may have saved the change, so a refused confirmation leaves that open. */
  private HttpResponse<String> sendConfirmation(String id) throws IOException {
    try {
      HttpResponse<String> response =
          sendOnce("POST", "/v1/confirmations/" + encodeSegment(id), "");
      if (response.statusCode() >= 400
          && response.headers().firstValue("Change-Result").isEmpty()) {
        throw decodeError(response);
      }
      return response;
    } catch (PeerQueryException exception) {
      throw new PeerQueryException(
          ErrorCode.OUTCOME_UNKNOWN,
          "the change may or may not be saved, and repeating it is harmless: "
              + exception.getMessage(),
          exception);
    }
  }

  private HttpResponse<String> sendOnce(String method, String path, String body, String... headers)
      throws IOException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(url + path))
            .header("Authorization", "Bearer " + token)
            .header("Confirm-Change", "true")
            .method(method, HttpRequest.BodyPublishers.ofString(body));
    if (headers.length > 0) {
      request.headers(headers);
    }
    try {
      return ResponseReader.sendRequest(httpClient, request.build(), timeout);
    } catch (ConnectException exception) {
      throw new PeerQueryException(
          ErrorCode.UNAVAILABLE,
          "cannot connect to " + url + "; check the URL and that the peer is running",
          exception);
    } catch (SSLHandshakeException exception) {
      throw new PeerQueryException(
          ErrorCode.UNAVAILABLE,
          "TLS handshake with "
              + url
              + " failed ("
              + exception.getMessage()
              + "); pass the network's CA certificate with --ca-file",
          exception);
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted during " + method + " " + path);
    }
  }

  /** Escapes text for use as one path segment or one query parameter value. */
  public static String encodeSegment(String text) {
    return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
  }

  @Override
  public void close() {
    httpClient.shutdownNow();
  }

  private PeerQueryException decodeError(HttpResponse<String> response) throws IOException {
    if (response.headers().firstValue("Content-Type").orElse("").startsWith("application/json")) {
      JsonNode error = Json.MAPPER.readTree(response.body()).path("error");
      for (ErrorCode code : ErrorCode.values()) {
        if (code.getWireName().equals(error.path("code").asText())) {
          return new PeerQueryException(code, error.path("message").asText());
        }
      }
    }
    return new PeerQueryException(
        ErrorCode.UNAVAILABLE,
        url
            + " answered HTTP "
            + response.statusCode()
            + " without a known error code; check that it is a peer's HTTP address");
  }

  private static boolean isValidUrl(String url) {
    try {
      URI uri = new URI(url);
      return url.matches("https?://[^@?#]+") && uri.getHost() != null && uri.getPort() <= MAX_PORT;
    } catch (URISyntaxException exception) {
      return false;
    }
  }
}
