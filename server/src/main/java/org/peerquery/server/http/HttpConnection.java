package org.peerquery.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.timeout.IdleStateEvent;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.peerquery.coordinate.admission.ClientQuota;
import org.peerquery.dispatch.MemoryPool;
import org.peerquery.dispatch.MemoryReservation;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.transport.EventLoopStalls;
import org.peerquery.transport.TcpState;
import org.slf4j.LoggerFactory;

/**
 * Turns the requests of one connection into calls, and writes their responses in request order.
 * Confined to the channel's event loop.
 *
 * <p>A request is authorized before its body is buffered. The body of a refused request is read and
 * discarded, because closing the socket could reset it before the client has read the refusal.
 */
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
  static final int IDLE_INTERVAL_SECONDS = 30;
  private static final int KEEP_ALIVE_INTERVAL_COUNT = 40;

  /** The refusal of a response of this size would take as much memory. */
  private static final int MAX_UNCOUNTED_RESPONSE_BYTES = 256;

  private static final int MAX_PIPELINED_REQUESTS = 32;

  /** One request, from its first line until its response is written. */
  private static final class Exchange {
    final long arrivalNanos;
    final long handshakeNanos;
    final CompletableFuture<Boolean> disconnection = new CompletableFuture<>();
    final MemoryReservation responseMemory = new MemoryReservation(MemoryPool.SHARED);

    /** The wait for "100 Continue" is this peer's delay, and no part of the upload. */
    long uploadStartNanos;

    boolean keepsAlive;
    int bodyByteCount;
    int responseByteCount;
    Client client = Client.ANONYMOUS;
    boolean mayChangeState;
    @Nullable ApiResponse response;

    Exchange(long arrivalNanos, long handshakeNanos) {
      this.arrivalNanos = arrivalNanos;
      this.uploadStartNanos = arrivalNanos;
      this.handshakeNanos = handshakeNanos;
    }
  }

  /** A request whose body is still arriving. */
  private record Upload(Exchange exchange, AuthorizedRequest request) {}

  private final Routes routes;
  private final Authenticator authenticator;
  private final HttpCounters counters;
  private final HandshakeTimer handshakeTimer;
  private final PipeliningDetector pipelining;
  private final BooleanSupplier isDraining;
  private final ArrayDeque<Exchange> exchanges = new ArrayDeque<>(2);
  private @Nullable Upload upload;
  private boolean isAuthenticated;
  private boolean isWriting;
  private int idleIntervalCount;

  HttpConnection(
      Routes routes,
      Authenticator authenticator,
      HttpCounters counters,
      HandshakeTimer handshakeTimer,
      PipeliningDetector pipelining,
      BooleanSupplier isDraining) {
    this.routes = routes;
    this.authenticator = authenticator;
    this.counters = counters;
    this.handshakeTimer = handshakeTimer;
    this.pipelining = pipelining;
    this.isDraining = isDraining;
  }

  /** Limits the lifetime of a connection without a token, so that such ones cannot accumulate. */
  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    var timer =
        context
            .executor()
            .schedule(
                () -> {
                  if (!isAuthenticated) {
                    closeAfterRunningCall(context);
                  }
                },
                IDLE_INTERVAL_SECONDS,
                TimeUnit.SECONDS);
    var _ = context.channel().closeFuture().addListener(closed -> timer.cancel(false));
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    if (!context.channel().isActive()) {
      return;
    }
    if (message instanceof HttpRequest request) {
      beginRequest(context, request);
    }
    Upload current = upload;
    if (current != null && message instanceof HttpContent content) {
      try {
        checkDecoding(current.exchange(), content);
        appendBody(current, content.content());
        if (content instanceof LastHttpContent) {
          upload = null;
          dispatchCall(context, current);
        }
      } catch (RuntimeException | IOException failure) {
        upload = null;
        completeExchange(context, current.exchange(), ApiResponse.ofFailure(failure));
      }
    }
  }

  private void closeAfterRunningCall(ChannelHandlerContext context) {
    Exchange first = exchanges.peek();
    if (first == null || upload != null) {
      closeChannel(context);
    } else {
      first.keepsAlive = false;
      var _ =
          context
              .executor()
              .schedule(() -> closeChannel(context), IDLE_INTERVAL_SECONDS, TimeUnit.SECONDS);
    }
  }

  private void beginRequest(ChannelHandlerContext context, HttpRequest request) {
    if (exchanges.size() >= MAX_PIPELINED_REQUESTS) {
      closeChannel(context);
      return;
    }
    long arrivalNanos = TcpState.getArrivalNanos(context.channel());
    Exchange exchange = new Exchange(arrivalNanos, handshakeTimer.takeWaitNanos(arrivalNanos));
    exchanges.add(exchange);
    counters.activeRequests.incrementAndGet();
    exchange.keepsAlive =
        request.protocolVersion().isKeepAliveDefault() && HttpUtil.isKeepAlive(request);
    boolean expectsContinue = HttpUtil.is100ContinueExpected(request);
    try {
      checkDecoding(exchange, request);
      upload = authorizeRequest(context, exchange, request);
      if (expectsContinue && exchanges.size() == 1) {
        exchange.uploadStartNanos = System.nanoTime();
        var _ =
            context.writeAndFlush(
                new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
      }
    } catch (PeerQueryException refusal) {
      // A client that waits for "100 Continue" may or may not send its body after a refusal.
      exchange.keepsAlive &= !expectsContinue;
      completeExchange(context, exchange, ApiResponse.ofFailure(refusal));
    }
  }

  private Upload authorizeRequest(
      ChannelHandlerContext context, Exchange exchange, HttpRequest request) {
    if (isDraining.getAsBoolean()) {
      throw new PeerQueryException(
          ErrorCode.UNAVAILABLE, "the peer is shutting down; retry once it has restarted");
    }
    Client client =
        authenticator.authenticateHeader(request.headers().get(HttpHeaderNames.AUTHORIZATION));
    exchange.client = client;
    isAuthenticated |= client.access() != Access.PUBLIC;
    if (client.access() != Access.PUBLIC || !isAuthenticated) {
      counters.connections.recordRequest(context.channel(), client);
    }
    return new Upload(exchange, AuthorizedRequest.authorizeRequest(request, client, routes));
  }

  private static void checkDecoding(Exchange exchange, HttpObject message) {
    if (message.decoderResult().isFailure()) {
      exchange.keepsAlive = false;
      Throwable cause = message.decoderResult().cause();
      throw new PeerQueryException(
          cause instanceof TooLongFrameException ? ErrorCode.TOO_LARGE : ErrorCode.INVALID_REQUEST,
          "the HTTP request is malformed: " + cause.getMessage());
    }
  }

  private void appendBody(Upload current, ByteBuf content) throws IOException {
    int byteCount = content.readableBytes();
    current.request().checkToken(authenticator);
    current.request().checkBodyGrowth(byteCount);
    if (!counters.bodyBytes.tryReserve(current.exchange().client.id(), byteCount)) {
      throw new PeerQueryException(
          ErrorCode.OVERLOADED,
          "the bodies of concurrent requests exceed this token's share of memory; retry later");
    }
    current.exchange().bodyByteCount += byteCount;
    current.request().appendBody(content);
  }

  private void dispatchCall(ChannelHandlerContext context, Upload finished) {
    Exchange exchange = finished.exchange();
    exchange.mayChangeState = finished.request().mayChangeState();
    long endNanos =
        exchange.bodyByteCount == 0
            ? exchange.arrivalNanos
            : TcpState.getArrivalNanos(context.channel());
    if (pipelining.hasLaterData()) {
      // The kernel reports the arrival of that later data.
      endNanos = EventLoopStalls.getEarliestArrivalNanos(endNanos);
    }
    long uploadNanos = Math.max(0, endNanos - exchange.uploadStartNanos);
    var _ =
        finished
            .request()
            .callHandler(
                exchange.arrivalNanos + Math.min(uploadNanos, endNanos - exchange.arrivalNanos),
                exchange.handshakeNanos + uploadNanos,
                exchange.disconnection,
                () -> checkConnection(context))
            .whenComplete(
                (response, failure) -> {
                  if (exchange.disconnection.isDone()) {
                    return;
                  }
                  ApiResponse outcome = failure == null ? response : ApiResponse.ofFailure(failure);
                  if (context.executor().inEventLoop()) {
                    completeExchange(context, exchange, outcome);
                  } else {
                    context.executor().execute(() -> completeExchange(context, exchange, outcome));
                  }
                });
  }

  /** Asks the kernel, since after a pause the client's FIN can still be unread. */
  private static CompletableFuture<Boolean> checkConnection(ChannelHandlerContext context) {
    return CompletableFuture.supplyAsync(
        () -> context.channel().isActive() && !TcpState.isClosedByClient(context.channel()),
        context.executor());
  }

  private void completeExchange(
      ChannelHandlerContext context, Exchange exchange, ApiResponse response) {
    exchange.response =
        reserveResponse(exchange, response.body().length)
            ? response
            : ApiResponse.ofError(
                ErrorCode.OVERLOADED,
                "the responses that are still being downloaded exceed this client's share of memory; retry later");
    writeNextResponse(context);
  }

  /** Bounds the memory that clients can hold by reading slowly. */
  private boolean reserveResponse(Exchange exchange, int byteCount) {
    if (byteCount <= MAX_UNCOUNTED_RESPONSE_BYTES || exchange.disconnection.isDone()) {
      return true;
    }
    ClientQuota quota = counters.getResponseQuota(exchange.client, byteCount);
    if (exchange.mayChangeState) {
      // A refusal would tell the client that its change was not made.
      quota.forceReserve(exchange.client.id(), byteCount);
    } else if (!quota.tryReserve(exchange.client.id(), byteCount)) {
      return false;
    }
    exchange.responseByteCount = byteCount;
    // Visitors have a small quota of their own, and must not take the memory of token holders.
    if (exchange.client.access() != Access.PUBLIC) {
      exchange.responseMemory.addBytes(byteCount);
    }
    return true;
  }

  private void writeNextResponse(ChannelHandlerContext context) {
    Exchange exchange = exchanges.peek();
    if (isWriting || exchange == null || exchange.response == null) {
      return;
    }
    isWriting = true;
    boolean keepsAlive = exchange.keepsAlive && !isDraining.getAsBoolean();
    counters.recordResponse(exchange.response.status(), System.nanoTime() - exchange.arrivalNanos);
    var _ =
        context
            .writeAndFlush(exchange.response.toHttpResponse(keepsAlive))
            .addListener(
                written -> {
                  isWriting = false;
                  if (exchanges.remove(exchange)) {
                    releaseExchange(exchange);
                  }
                  if (written.isSuccess() && keepsAlive) {
                    writeNextResponse(context);
                  } else {
                    closeChannel(context);
                  }
                });
  }

  private void releaseExchange(Exchange exchange) {
    counters.activeRequests.decrementAndGet();
    exchange.responseMemory.close();
    counters.bodyBytes.releaseAmount(exchange.client.id(), exchange.bodyByteCount);
    counters
        .getResponseQuota(exchange.client, exchange.responseByteCount)
        .releaseAmount(exchange.client.id(), exchange.responseByteCount);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    upload = null;
    for (Exchange exchange = exchanges.poll(); exchange != null; exchange = exchanges.poll()) {
      releaseExchange(exchange);
      exchange.disconnection.complete(true);
    }
  }

  /** Closes a connection that has stalled in an upload or a download, or has long been unused. */
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent idle) {
      idleIntervalCount = idle.isFirst() ? 1 : idleIntervalCount + 1;
      if (upload != null
          || (isWriting && !idle.isFirst())
          || (exchanges.isEmpty() && idleIntervalCount >= KEEP_ALIVE_INTERVAL_COUNT)) {
        closeChannel(context);
      }
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LoggerFactory.getLogger(HttpConnection.class).debug("Closing an HTTP connection", cause);
    closeChannel(context);
  }

  private static void closeChannel(ChannelHandlerContext context) {
    var _ = context.close();
  }
}
