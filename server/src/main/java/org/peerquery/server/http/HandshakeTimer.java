package org.peerquery.server.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.peerquery.transport.TcpState;

/**
 * Measures how long a connection's first request waited for the TLS handshake. On a saturated host
 * that can be a large part of its timeout; see journal/deadlines.md. Confined to the channel's
 * event loop.
 */
final class HandshakeTimer {
  /** A client that sends nothing for this long after the handshake had no request waiting. */
  static final long MAX_IDLE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private long startNanos;
  private OptionalLong endNanos = OptionalLong.empty();

  /** Returns the handler that must precede {@code tlsHandler} in the pipeline. */
  ChannelInboundHandlerAdapter watchHandshake(SslHandler tlsHandler) {
    var _ = tlsHandler.handshakeFuture().addListener(_ -> recordEnd(System.nanoTime()));
    return new ChannelInboundHandlerAdapter() {
      @Override
      public void channelRead(ChannelHandlerContext context, Object clientHello) {
        recordStart(TcpState.getArrivalNanos(context.channel()));
        context.pipeline().remove(this);
        context.fireChannelRead(clientHello);
      }
    };
  }

  void recordStart(long nanos) {
    startNanos = nanos;
  }

  void recordEnd(long nanos) {
    endNanos = OptionalLong.of(nanos);
  }

  /**
   * Returns the part of the handshake that preceded {@code arrivalNanos}, or 0 for a connection
   * without TLS, for one that was opened in advance, and after the first call.
   */
  long takeWaitNanos(long arrivalNanos) {
    if (endNanos.isEmpty()) {
      return 0;
    }
    long idleNanos = Math.max(0, arrivalNanos - endNanos.getAsLong());
    endNanos = OptionalLong.empty();
    return idleNanos < MAX_IDLE_NANOS ? Math.max(0, arrivalNanos - idleNanos - startNanos) : 0;
  }
}
