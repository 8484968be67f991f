package org.peerquery.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;

/**
 * A request that its token permits. It collects the body for its route's handler. Not thread-safe.
 */
public final class AuthorizedRequest {
  static final int MAX_BODY_BYTES = 4 << 20;

  private final Routes.Match match;
  private final Client client;
  private final QueryStringDecoder uri;
  private final HttpHeaders headers;
  private final ByteArrayOutputStream body = new ByteArrayOutputStream();

  private AuthorizedRequest(
      Routes.Match match, Client client, QueryStringDecoder uri, HttpHeaders headers) {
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
    // A server must accept a request target in absolute form too (RFC 9112, section 3.2.2).
    QueryStringDecoder uri =
        new QueryStringDecoder(
            request.uri().startsWith("/")
                ? request.uri()
                : request.uri().replaceFirst("^(?i)https?://[^/?]*", ""));
    Routes.Match match;
    try {
      var _ = uri.parameters();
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
    return new AuthorizedRequest(match, client, uri, request.headers());
  }

  void appendBody(ByteBuf content) throws IOException {
    checkBodySize(client.access(), (long) body.size() + content.readableBytes());
    content.readBytes(body, content.readableBytes());
  }

  /** Authenticates again, since the token can be revoked while the body arrives. */
  public CompletableFuture<ApiResponse> callHandler(
      Authenticator authenticator,
      long arrivalNanos,
      long transferNanos,
      CompletableFuture<Boolean> disconnection) {
    if (!client.equals(
        authenticator.authenticateHeader(headers.get(HttpHeaderNames.AUTHORIZATION)))) {
      throw new PeerQueryException(
          ErrorCode.UNAUTHENTICATED, "the token was revoked before the request was complete");
    }
    ApiCall call =
        new ApiCall(
            client,
            match.pathParameters(),
            uri,
            headers,
            body.toByteArray(),
            arrivalNanos,
            transferNanos,
            disconnection);
    return match.route().handler().handleCall(call);
  }

  private static void checkBodySize(Access access, long byteCount) {
    int limit = access == Access.PUBLIC ? 0 : MAX_BODY_BYTES;
    if (byteCount > limit) {
      throw new PeerQueryException(
          ErrorCode.TOO_LARGE, "the request body exceeds the limit of " + limit + " bytes");
    }
  }
}
