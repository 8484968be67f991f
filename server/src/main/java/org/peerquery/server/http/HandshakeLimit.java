package org.peerquery.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.epoll.EpollSocketChannel;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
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

  private static final Pattern PROBE_PREFIX = Pattern.compile("(GET|HEAD) /(ready|health)[ ?]");
  private static final int PROBE_PREFIX_BYTES = 16;

  /** Probes need no token, so only this many pass a backlog. */
  private static final int MAX_PROBES_PER_PERIOD = 16;

  private static final long PROBE_PERIOD_MILLIS = 1_000;

  private final boolean usesTls;
  private final ByteBuffer refusal = encodeRefusal();
  private final ByteBuffer discardBuffer = ByteBuffer.allocateDirect(MAX_DISCARDED_BYTES);
  private long handshakeCount;
  private long lateCount;
  private Deadline slowPeriod = Deadline.afterMillis(SLOW_PERIOD_MILLIS);
  private long behindSinceNanos;
  private long lastAcceptNanos;
  private Deadline probePeriod = Deadline.afterMillis(0);
  private long probeCount;

  HandshakeLimit(boolean usesTls) {
    this.usesTls = usesTls;
  }

  /** Passes on or closes a connection that the listener has just accepted. */
  @Override
  public void channelRead(ChannelHandlerContext context, Object accepted) {
    Channel connection = (Channel) accepted;
    boolean isAdmitted =
        admitArrival(TcpState.getArrivalNanos(connection), System.nanoTime())
            && !(usesTls && TcpState.isClosedByClient(connection));
    if (!isAdmitted && !usesTls && connection instanceof EpollSocketChannel socket) {
      isAdmitted = admitProbeOrWriteRefusal(socket);
    }
    if (!isAdmitted) {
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

  /**
   * Returns true for a health probe, whose refusal would make a supervisor remove or restart a peer
   * that still answers. A refusal bypasses the pipeline, whose cost is what it saves.
   */
  private boolean admitProbeOrWriteRefusal(EpollSocketChannel socket) {
    try {
      // Closing a socket with unread data would reset it.
      int length = socket.fd().read(discardBuffer, 0, discardBuffer.capacity());
      ByteBuffer request = discardBuffer.slice(0, Math.max(0, length));
      if (isProbe(request) && reserveProbe()) {
        socket.pipeline().addLast(createReplayHandler(request));
        return true;
      }
      socket.fd().write(refusal, 0, refusal.capacity());
    } catch (IOException _) {
      // The client has closed the connection.
    }
    return false;
  }

  private static boolean isProbe(ByteBuffer request) {
    ByteBuffer start = request.slice(0, Math.min(request.limit(), PROBE_PREFIX_BYTES));
    return PROBE_PREFIX.matcher(StandardCharsets.ISO_8859_1.decode(start)).lookingAt();
  }

  private boolean reserveProbe() {
    if (probePeriod.isExpired()) {
      probePeriod = Deadline.afterMillis(PROBE_PERIOD_MILLIS);
      probeCount = 0;
    }
    return ++probeCount <= MAX_PROBES_PER_PERIOD;
  }

  /** Returns a handler that passes on a copy of {@code request} before the socket's other data. */
  private static ChannelInboundHandlerAdapter createReplayHandler(ByteBuffer request) {
    ByteBuf copy = Unpooled.copiedBuffer(request);
    return new ChannelInboundHandlerAdapter() {
      @Override
      public void channelActive(ChannelHandlerContext context) {
        context.fireChannelActive().fireChannelRead(copy).fireChannelReadComplete();
      }
    };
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
                + "\r\nRetry-After: "
                + ApiResponse.RETRY_AFTER_SECONDS
                + "\r\nConnection: close\r\n\r\n")
            .getBytes(StandardCharsets.US_ASCII);
    return ByteBuffer.allocateDirect(header.length + response.body().length)
        .put(header)
        .put(response.body());
  }
}
