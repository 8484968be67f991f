package org.peerquery.server.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.epoll.EpollSocketChannel;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.TimeUnit;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.transport.TcpState;

/**
 * Decides which new connections are served when they arrive faster than that can be done. Confined
 * to the listener's event loop. See journal/admission.md.
 *
 * <p>Many new connections in a row delay the open connections, whose clients then open more. The
 * others therefore wait in the kernel's accept queue, but not for long: a handshake that ends just
 * before its client times out is wasted. A backlog that drains quickly, as after a pause of the
 * process, is served.
 */
final class HandshakeLimit extends ChannelInboundHandlerAdapter {
  static final long MAX_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** A backlog of up to this many connections is served however long it takes. */
  static final int MIN_BACKLOG_COUNT = 16;

  private static final int MAX_HANDSHAKES_PER_POLL = 16;

  /** Applies after a connection has waited for {@link #MIN_SLOW_WAIT_NANOS}. */
  private static final int MAX_HANDSHAKES_PER_SLOW_POLL = 2;

  private static final long MIN_SLOW_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long SLOW_PERIOD_MILLIS = 1_000;

  private static final int MAX_DISCARDED_BYTES = 16 << 10;

  private final boolean usesTls;
  private final ByteBuffer refusal = encodeRefusal();
  private final ByteBuffer discardBuffer = ByteBuffer.allocateDirect(MAX_DISCARDED_BYTES);
  private long handshakeCount;
  private long lateCount;
  private Deadline slowPeriod = Deadline.afterMillis(SLOW_PERIOD_MILLIS);
  private long behindSinceNanos;
  private long lastAcceptNanos;

  HandshakeLimit(boolean usesTls) {
    this.usesTls = usesTls;
  }

  /** Passes on or closes a connection that the listener has just accepted. */
  @Override
  public void channelRead(ChannelHandlerContext context, Object accepted) {
    Channel connection = (Channel) accepted;
    if (!admitArrival(TcpState.getArrivalNanos(connection), System.nanoTime())
        || (usesTls && TcpState.isClosedByClient(connection))) {
      if (!usesTls && connection instanceof EpollSocketChannel socket) {
        writeRefusal(socket);
      }
      // It has no event loop yet, which an ordinary close needs.
      connection.unsafe().closeForcibly();
      return;
    }
    if (++handshakeCount
        >= (slowPeriod.isExpired() ? MAX_HANDSHAKES_PER_POLL : MAX_HANDSHAKES_PER_SLOW_POLL)) {
      handshakeCount = 0;
      Channel listener = context.channel();
      listener.config().setAutoRead(false);
      listener.eventLoop().execute(() -> listener.config().setAutoRead(true));
    }
    context.fireChannelRead(connection);
  }

  /** Returns false once every connection has waited too long for {@link #MAX_WAIT_NANOS}. */
  boolean admitArrival(long arrivalNanos, long nowNanos) {
    boolean wasQueueEmpty = arrivalNanos - lastAcceptNanos > 0;
    lastAcceptNanos = nowNanos;
    if (nowNanos - arrivalNanos >= MIN_SLOW_WAIT_NANOS) {
      slowPeriod = Deadline.afterMillis(SLOW_PERIOD_MILLIS);
    }
    if (nowNanos - arrivalNanos < MAX_WAIT_NANOS) {
      lateCount = 0;
      return true;
    }
    if (lateCount == 0 || wasQueueEmpty) {
      lateCount = 0;
      behindSinceNanos = nowNanos;
    }
    return ++lateCount <= MIN_BACKLOG_COUNT || nowNanos - behindSinceNanos < MAX_WAIT_NANOS;
  }

  /** Bypasses the pipeline, whose cost is what the refusal saves. */
  private void writeRefusal(EpollSocketChannel socket) {
    try {
      // Closing a socket with unread data would reset it.
      socket.fd().read(discardBuffer, 0, discardBuffer.capacity());
      socket.fd().write(refusal, 0, refusal.capacity());
    } catch (IOException _) {
      // The client has closed the connection.
    }
  }

  private static ByteBuffer encodeRefusal() {
    ApiResponse response =
        ApiResponse.ofError(
            ErrorCode.OVERLOADED,
            "new connections arrive faster than this peer can serve them; retry later");
    byte[] header =
        ("HTTP/1.1 429 Too Many Requests\r\nContent-Type: "
                + response.contentType()
                + "\r\nContent-Length: "
                + response.body().length
                + "\r\nConnection: close\r\n\r\n")
            .getBytes(StandardCharsets.US_ASCII);
    return ByteBuffer.allocateDirect(header.length + response.body().length)
        .put(header)
        .put(response.body());
  }
}
