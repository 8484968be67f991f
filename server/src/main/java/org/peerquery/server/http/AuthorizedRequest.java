package org.peerquery.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;

/**
 * A request that its token permits. It collects the body for its route's handler. Not thread-safe.
 */
public final class AuthorizedRequest {
  static final int MAX_BODY_BYTES = 4 << 20;

  private final Routes.Match match;
  private final ClientConfirmations confirmations;
  private final Client client;
  private final QueryStringDecoder uri;
  private final HttpHeaders headers;
  private final ByteArrayOutputStream body = new ByteArrayOutputStream();

  private AuthorizedRequest(
      Routes.Match match,
      Client client,
      QueryStringDecoder uri,
      HttpHeaders headers,
      ClientConfirmations confirmations) {
    this.confirmations = confirmations;
    this.match = match;
    this.client = client;
    this.uri = uri;
    this.headers = headers;
  }

  /**
   * Refuses a request without a route, beyond the rights of {@code client}, or with too long a
   * body.
   */
  public static AuthorizedRequest authorizeRequest(
      HttpRequest request, Client client, Routes routes) {
    QueryStringDecoder uri;
    Routes.Match match;
    try {
      uri = decodeTarget(request.uri());
      match = routes.matchRoute(request.method().name(), uri.path());
    } catch (IllegalArgumentException exception) {
      throw new PeerQueryException(
          ErrorCode.INVALID_REQUEST, "the URL is malformed: " + exception.getMessage(), exception);
    }
    Access access = client.access();
    if (access.compareTo(match.route().access()) < 0) {
      throw access == Access.PUBLIC
          ? new PeerQueryException(
              ErrorCode.UNAUTHENTICATED,
              "send one of this peer's tokens in the header 'Authorization: Bearer TOKEN'")
          : new PeerQueryException(
              ErrorCode.FORBIDDEN,
              request.method()
                  + " "
                  + uri.path()
                  + " requires this peer's admin token, not a query token");
    }
    checkBodySize(access, HttpUtil.getContentLength(request, 0L));
    return new AuthorizedRequest(match, client, uri, request.headers(), routes.getConfirmations());
  }

  /** Refuses the request if {@code byteCount} more bytes make its body too long. */
  void checkBodyGrowth(int byteCount) {
    checkBodySize(client.access(), (long) body.size() + byteCount);
  }

  /** Authenticates again, since the token can be revoked while the body arrives. */
  void checkToken(Authenticator authenticator) {
    if (!client.equals(
        authenticator.authenticateHeader(headers.get(HttpHeaderNames.AUTHORIZATION)))) {
      throw new PeerQueryException(
          ErrorCode.UNAUTHENTICATED, "the token was revoked before the request was complete");
    }
  }

  void appendBody(ByteBuf content) throws IOException {
    content.readBytes(body, content.readableBytes());
  }

  boolean mayChangeState() {
    return match.route().access() == Access.ADMIN && !match.route().method().equals("GET");
  }

  /** {@code connectionCheck} stands in for the confirmations of a client that offers none. */
  public CompletableFuture<ApiResponse> callHandler(
      long arrivalNanos,
      long transferNanos,
      CompletableFuture<Boolean> disconnection,
      Deadline.CallerCheck connectionCheck) {
    Function<Deadline.CallerCheck, CompletableFuture<ApiResponse>> handler =
        callerCheck ->
            match
                .route()
                .handler()
                .handleCall(
                    new ApiCall(
                        client,
                        match.pathParameters(),
                        uri,
                        headers,
                        body.toByteArray(),
                        arrivalNanos,
                        transferNanos,
                        disconnection,
                        callerCheck));
    return mayChangeState() && "true".equals(headers.get(ClientConfirmations.REQUEST_HEADER))
        ? confirmations.startCall(handler)
        : handler.apply(connectionCheck);
  }

  /** Each character of {@code target} is one byte of the request line. */
  private static QueryStringDecoder decodeTarget(String target) {
    // QueryStringDecoder would replace percent-encoded bytes that are not UTF-8.
    var _ = decodeUtf8(QueryStringDecoder.decodeComponent(target, StandardCharsets.ISO_8859_1));
    // A server must accept a request target in absolute form too (RFC 9112, section 3.2.2).
    String relativeTarget =
        target.startsWith("/") ? target : target.replaceFirst("^(?i)https?://[^/?]*", "");
    return QueryStringDecoder.builder()
        .semicolonIsNormalChar(true)
        .maxParams(Integer.MAX_VALUE)
        .build(decodeUtf8(relativeTarget));
  }

  private static String decodeUtf8(String bytes) {
    try {
      return StandardCharsets.UTF_8
          .newDecoder()
          .decode(StandardCharsets.ISO_8859_1.encode(bytes))
          .toString();
    } catch (CharacterCodingException exception) {
      throw new IllegalArgumentException(
          "it is not valid UTF-8; percent-encode the UTF-8 bytes of each value", exception);
    }
  }

  private static void checkBodySize(Access access, long byteCount) {
    int limit = access == Access.PUBLIC ? 0 : MAX_BODY_BYTES;
    if (byteCount > limit) {
      throw new PeerQueryException(
          ErrorCode.TOO_LARGE, "the request body exceeds the limit of " + limit + " bytes");
    }
  }
}
