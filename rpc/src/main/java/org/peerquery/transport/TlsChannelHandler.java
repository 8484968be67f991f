package org.peerquery.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.cert.X509Certificate;
import java.util.Objects;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;

/**
 * The lifecycle and the send queue of a TLS channel, whose buffers all connections of the event
 * loop share. An {@link EngineTlsSocket} encrypts at first. With epoll and BoringSSL, a {@link
 * DirectTlsSocket} takes over after the handshake.
 *
 * <p>A peer wakes with cold CPU caches, so a message costs in proportion to the distinct code that
 * it runs. Netty's {@code SslHandler}, buffer allocator and outbound queue were most of that code;
 * journal/transport.md has the measurements. The outbound queue is used only when the socket is
 * full. No close_notify alert is sent, because frames carry their length and expose truncation.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends in finishClose.
abstract class TlsChannelHandler extends ChannelInboundHandlerAdapter {
  static final int MAX_QUEUED_BYTES = 32 << 20;

  /**
   * Off, because on loopback compression costs CPU and saves no time. Set it where a tunnel or a
   * proxy on this host carries the connections. See journal/large-messages.md.
   */
  private static final boolean COMPRESSES_ON_LOOPBACK =
      Boolean.getBoolean("peerquery.compressOnLoopback");

  private static final int MAX_WRITES_PER_TURN = 8;

  private final TlsBuffers buffers;
  private final TrafficMeter meter;
  private final SendQueue queue;
  private @Nullable Channel channel;
  private @Nullable EngineTlsSocket engineSocket;
  private @Nullable DirectTlsSocket directSocket;
  private boolean compresses;

  /** The writes that wait for space in the socket, and the handover. Plaintext waits for them. */
  private int pendingOperationCount;

  private boolean isOpen;

  TlsChannelHandler(TransportContext context) {
    buffers = context.buffers();
    meter = context.meter();
    queue = new SendQueue(buffers, context.codec());
  }

  /** Called once, before any plaintext, when the other end has proved that it holds the key. */
  abstract void handleHandshake(X509Certificate certificate);

  /** Consumes the first {@code length} of {@code bytes}, which are valid only during the call. */
  abstract void handlePlaintext(byte[] bytes, int length);

  /** Called once, in a task of its own, after an active channel has closed. */
  abstract void handleClose();

  /** Starts the handshake on {@code newChannel}, which is connected. */
  final void attachEngine(Channel newChannel, SSLEngine engine) {
    channel = newChannel;
    engineSocket = new EngineTlsSocket(this, buffers, newChannel, engine);
    newChannel.pipeline().addLast(this);
    // A deregistered channel fires no channelInactive.
    newChannel.closeFuture().addListener(_ -> newChannel.eventLoop().execute(this::finishClose));
    try {
      startHandshake();
    } catch (IOException | ChannelException e) {
      reportFailure(e);
    }
  }

  /** Gives up the channel before the first TLS record, and leaves it open. */
  final void detachEngine() {
    isOpen = false;
    getChannel().pipeline().remove(this);
  }

  final Channel getChannel() {
    return Objects.requireNonNull(channel);
  }

  public final boolean isOpen() {
    return isOpen;
  }

  final void closeChannel() {
    isOpen = false;
    if (channel != null) {
      channel.close();
    }
  }

  final void setReading(boolean isEnabled) {
    if (directSocket != null) {
      directSocket.setReading(isEnabled);
    } else {
      getChannel().config().setAutoRead(isEnabled);
    }
  }

  final void reportFailure(Throwable error) {
    getChannel().pipeline().fireExceptionCaught(error);
  }

  /** Passes on the first {@code length} bytes of the native plaintext buffer. */
  final void deliverPlaintext(int length) {
    if (length > 0) {
      handlePlaintext(buffers.readPlaintext(length), length);
    }
  }

  final void finishHandshake(X509Certificate certificate) {
    beginHandover();
    handleHandshake(certificate);
  }

  /** Holds back further plaintext until {@link #handleWriteCompletion}. */
  final void recordPendingWrite() {
    pendingOperationCount++;
  }

  final void handleWriteCompletion() {
    pendingOperationCount--;
    // The write may have completed inside sendRecords, while the shared buffers are in use.
    if (queue.getQueuedBytes() > 0) {
      getChannel().eventLoop().execute(this::sendQueuedBytes);
    }
  }

  /** Returns whether the plaintext that waits for the socket is within its bound. */
  final boolean hasQueueSpace() {
    return queue.getQueuedBytes() < MAX_QUEUED_BYTES;
  }

  /** Sends {@code frame}, and owns its payload. A failure closes the channel. */
  final void writeFrame(Frame frame) {
    if (!isOpen) {
      return;
    }
    meter.recordSentFrame();
    boolean wasIdle = queue.getQueuedBytes() == 0;
    byte[] payload = frame.payload();
    if (wasIdle && pendingOperationCount == 0 && payload.length < SendQueue.MIN_COMPRESSED_BYTES) {
      buffers.writePlaintext(0, frame.createHeader(false).encodeHeader(), 0, Frame.HEADER_BYTES);
      buffers.writePlaintext(Frame.HEADER_BYTES, payload, 0, payload.length);
      sendPlaintext(frame.getSize());
      return;
    }
    boolean hadSpace = hasQueueSpace();
    queue.addFrame(frame, compresses);
    reportWritability(hadSpace);
    if (wasIdle) {
      sendQueuedBytes();
    }
  }

  final boolean isLaneQueued(long lane) {
    return queue.hasLane(lane);
  }

  /** See {@link SendQueue#discardLane}. */
  final void discardLane(long lane, boolean mayAbort) {
    boolean hadSpace = hasQueueSpace();
    queue.discardLane(lane, mayAbort);
    reportWritability(hadSpace);
  }

  private void startHandshake() throws IOException {
    isOpen = true;
    compresses =
        COMPRESSES_ON_LOOPBACK
            || !(getChannel().remoteAddress() instanceof InetSocketAddress remote
                && remote.getAddress().isLoopbackAddress());
    if (channel instanceof EpollSocketChannel epollChannel) {
      // No frame can overtake what the kernel holds, which is megabytes by default.
      epollChannel.config().setTcpNotSentLowAt(Frame.FRAGMENT_BYTES);
    }
    getEngineSocket().startHandshake();
  }

  @Override
  public final void channelRead(ChannelHandlerContext handlerContext, Object message)
      throws IOException {
    try {
      getEngineSocket().readRecords((ByteBuf) message);
    } finally {
      ReferenceCountUtil.release(message);
    }
  }

  @Override
  public final void channelReadComplete(ChannelHandlerContext handlerContext) {
    // No later handler needs the event.
  }

  @Override
  public final void handlerRemoved(ChannelHandlerContext handlerContext) {
    ReferenceCountUtil.release(getEngineSocket().getEngine());
  }

  private void finishClose() {
    isOpen = false;
    queue.clear();
    if (getChannel().pipeline().context(this) != null) {
      getChannel().pipeline().remove(this);
    }
    handleClose();
  }

  private void beginHandover() {
    if (pendingOperationCount == 0
        && channel instanceof EpollSocketChannel epollChannel
        && getEngineSocket().getEngine() instanceof ReferenceCountedOpenSslEngine nativeEngine) {
      pendingOperationCount++;
      epollChannel.deregister().addListener(_ -> finishHandover(epollChannel, nativeEngine));
    }
  }

  private void finishHandover(
      EpollSocketChannel epollChannel, ReferenceCountedOpenSslEngine nativeEngine) {
    if (!epollChannel.isOpen()) {
      return;
    }
    try {
      directSocket = new DirectTlsSocket(this, buffers, epollChannel, nativeEngine);
      directSocket.setReading(epollChannel.config().isAutoRead());
      byte[] partialRecord = getEngineSocket().takePartialRecord();
      if (partialRecord != null) {
        directSocket.acceptPartialRecord(partialRecord);
      }
      handleWriteCompletion();
    } catch (IOException | RuntimeException e) {
      reportFailure(e);
    }
  }

  private void reportWritability(boolean hadSpace) {
    if (hadSpace != hasQueueSpace()) {
      getChannel().pipeline().fireChannelWritabilityChanged();
    }
  }

  /** Encrypts only what the socket takes, in turns, so that a large message blocks nothing else. */
  private void sendQueuedBytes() {
    for (int writeCount = 0;
        isOpen && pendingOperationCount == 0 && queue.getQueuedBytes() > 0;
        writeCount++) {
      if (writeCount == MAX_WRITES_PER_TURN) {
        getChannel().eventLoop().execute(this::sendQueuedBytes);
        break;
      }
      boolean hadSpace = hasQueueSpace();
      sendPlaintext(queue.fillBuffer());
      reportWritability(hadSpace);
    }
  }

  /** Sends the first {@code length} bytes of the native plaintext buffer. */
  private void sendPlaintext(int length) {
    meter.addSentBytes(length);
    try {
      if (directSocket == null) {
        getEngineSocket().sendPlaintext(length);
      } else if (!directSocket.sendPlaintext(length)) {
        pendingOperationCount++;
      }
    } catch (IOException e) {
      reportFailure(e);
    }
  }

  private EngineTlsSocket getEngineSocket() {
    return Objects.requireNonNull(engineSocket);
  }
}
