package org.peerquery.server.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.concurrent.TimeUnit;

/**
 * Decides which new connections get a TLS handshake when they arrive faster than that can be done.
 * Confined to the listener's event loop. See journal/admission.md.
 *
 * <p>Many handshakes in a row delay the open connections, whose clients then open more. The others
 * therefore wait in the kernel's accept queue, but not for long: a handshake that ends just before
 * its client times out is wasted. A backlog that drains quickly, as after a pause of the process,
 * is served.
 */
final class HandshakeLimit extends ChannelInboundHandlerAdapter {
  static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int MAX_HANDSHAKES_PER_POLL = 16;

  private long handshakeCount;
  private boolean isBehind;
  private long behindSinceNanos;

  /** Passes on or closes a connection that the listener has just accepted. */
  @Override
  public void channelRead(ChannelHandlerContext context, Object accepted) {
    Channel connection = (Channel) accepted;
    if (!admitArrival(TcpState.getArrivalNanos(connection), System.nanoTime())
        || TcpState.isClosedByClient(connection)) {
      // It has no event loop yet, which an ordinary close needs.
      connection.unsafe().closeForcibly();
      return;
    }
    if (++handshakeCount % MAX_HANDSHAKES_PER_POLL == 0) {
      Channel listener = context.channel();
      listener.config().setAutoRead(false);
      listener.eventLoop().execute(() -> listener.config().setAutoRead(true));
    }
    context.fireChannelRead(connection);
  }

  /** Returns false once every connection has waited too long for {@link #MAX_WAIT_NANOS}. */
  boolean admitArrival(long arrivalNanos, long nowNanos) {
    if (nowNanos - arrivalNanos < MAX_WAIT_NANOS) {
      isBehind = false;
      return true;
    }
    if (!isBehind) {
      isBehind = true;
      behindSinceNanos = nowNanos;
    }
    return nowNanos - behindSinceNanos < MAX_WAIT_NANOS;
  }
}
