package org.peerquery.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.cert.X509Certificate;
import java.util.ArrayDeque;
import java.util.Objects;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Moves bytes between a socket and an {@link SSLEngine}, through buffers that all connections of
 * the event loop share. With epoll and BoringSSL, a {@link DirectTlsSocket} takes over after the
 * handshake.
 *
 * <p>A peer wakes with cold CPU caches, so a message costs in proportion to the distinct code that
 * it runs. Netty's {@code SslHandler}, buffer allocator and outbound queue were most of that code;
 * journal/transport.md has the measurements. The outbound queue is used only when the socket is
 * full. No close_notify alert is sent, because frames carry their length and expose truncation.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends in finishClose.
abstract class TlsChannelHandler extends ChannelInboundHandlerAdapter {
  static final int MAX_QUEUED_BYTES = 32 << 20;

  private static final int MAX_WRITES_PER_TURN = 20;

  private final TlsBuffers buffers;
  private final ArrayDeque<byte[]> queuedArrays = new ArrayDeque<>();
  private @Nullable Channel channel;
  private @Nullable SSLEngine engine;
  private @Nullable DirectTlsSocket directSocket;
  private byte @Nullable [] partialRecord;
  private long queuedBytes;

  /** The bytes of the first queued array that are already encrypted. */
  private int queueOffset;

  /** The writes that wait for space in the socket, and the handover. Plaintext waits for them. */
  private int pendingOperationCount;

  private boolean isHandshakeFinished;
  private boolean isOpen;

  TlsChannelHandler(TlsBuffers buffers) {
    this.buffers = buffers;
  }

  /** Called once, before any plaintext, when the other end has proved that it holds the key. */
  abstract void handleHandshake(X509Certificate certificate);

  /** Consumes the first {@code length} of {@code bytes}, which are valid only during the call. */
  abstract void handlePlaintext(byte[] bytes, int length);

  /** Called once, in a task of its own, after an active channel has closed. */
  abstract void handleClose();

  final void attachEngine(Channel newChannel, SSLEngine newEngine) {
    channel = newChannel;
    engine = newEngine;
    newChannel.config().setRecvByteBufAllocator(new SharedBufferAllocator());
    newChannel.pipeline().addLast(this);
  }

  final Channel getChannel() {
    return Objects.requireNonNull(channel);
  }

  final boolean isOpen() {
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

  final void handleWriteCompletion() {
    pendingOperationCount--;
    // The write may have completed inside sendRecords, while the shared buffers are in use.
    if (!queuedArrays.isEmpty()) {
      getChannel().eventLoop().execute(this::sendQueuedBytes);
    }
  }

  /** Returns whether the plaintext that waits for the socket is within its bound. */
  final boolean hasQueueSpace() {
    return queuedBytes < MAX_QUEUED_BYTES;
  }

  /** Sends {@code header}, then {@code payload}, and owns both. A failure closes the channel. */
  final void writePlaintext(byte[] header, byte[] payload) {
    if (!isOpen) {
      return;
    }
    boolean wasIdle = queuedBytes == 0;
    int length = header.length + payload.length;
    if (wasIdle && pendingOperationCount == 0 && length <= TlsBuffers.TRANSFER_BYTES) {
      buffers.writePlaintext(0, header, 0, header.length);
      buffers.writePlaintext(header.length, payload, 0, payload.length);
      sendPlaintext(length);
      return;
    }
    queuedArrays.add(header);
    queuedArrays.add(payload);
    addQueuedBytes(length);
    if (wasIdle) {
      sendQueuedBytes();
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext handlerContext) throws IOException {
    isOpen = true;
    // A deregistered channel fires no channelInactive.
    getChannel()
        .closeFuture()
        .addListener(_ -> getChannel().eventLoop().execute(this::finishClose));
    if (getEngine().getUseClientMode()) {
      getEngine().beginHandshake();
      advanceHandshake(HandshakeStatus.NEED_WRAP);
    }
  }

  @Override
  public final void channelRead(ChannelHandlerContext handlerContext, Object message)
      throws IOException {
    ByteBuffer records =
        buffers.inboundRecords.limit(buffers.receiveBuffer.writerIndex()).position(0);
    buffers.receiveBuffer.release();
    partialRecord = null;
    for (boolean hasProgress = true; hasProgress && isOpen; ) {
      SSLEngineResult result =
          checkResult(getEngine().unwrap(records, buffers.nativePlaintext.clear()));
      byte[] plaintext = buffers.readPlaintext(result.bytesProduced());
      hasProgress =
          advanceHandshake(result.getHandshakeStatus())
              || (result.bytesConsumed() > 0 && records.hasRemaining());
      if (result.bytesProduced() > 0) {
        handlePlaintext(plaintext, result.bytesProduced());
      }
    }
    if (records.hasRemaining() && isOpen) {
      partialRecord = new byte[records.remaining()];
      records.get(partialRecord);
    }
  }

  @Override
  public final void channelReadComplete(ChannelHandlerContext handlerContext) {
    // No later handler needs the event.
  }

  @Override
  public final void handlerRemoved(ChannelHandlerContext handlerContext) {
    ReferenceCountUtil.release(engine);
  }

  private void finishClose() {
    isOpen = false;
    queuedArrays.clear();
    if (getChannel().pipeline().context(this) != null) {
      getChannel().pipeline().remove(this);
    }
    handleClose();
  }

  private void beginHandover() {
    if (pendingOperationCount == 0
        && channel instanceof EpollSocketChannel epollChannel
        && engine instanceof ReferenceCountedOpenSslEngine nativeEngine) {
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
      if (partialRecord != null) {
        directSocket.acceptPartialRecord(partialRecord);
        partialRecord = null;
      }
      handleWriteCompletion();
    } catch (IOException | RuntimeException e) {
      reportFailure(e);
    }
  }

  private void addQueuedBytes(int byteCount) {
    boolean hadSpace = hasQueueSpace();
    queuedBytes += byteCount;
    if (hadSpace != hasQueueSpace()) {
      getChannel().pipeline().fireChannelWritabilityChanged();
    }
  }

  /** Encrypts only what the socket takes, in turns, so that a large message blocks nothing else. */
  private void sendQueuedBytes() {
    for (int writeCount = 0;
        isOpen && pendingOperationCount == 0 && queuedBytes > 0;
        writeCount++) {
      if (writeCount == MAX_WRITES_PER_TURN) {
        getChannel().eventLoop().execute(this::sendQueuedBytes);
        break;
      }
      int length = takeQueuedBytes();
      sendPlaintext(length);
      addQueuedBytes(-length);
    }
  }

  /** Moves the start of the queue to the native plaintext buffer, and returns its length. */
  private int takeQueuedBytes() {
    int position = 0;
    for (byte[] bytes = queuedArrays.peek(); bytes != null; bytes = queuedArrays.peek()) {
      int length = Math.min(TlsBuffers.TRANSFER_BYTES - position, bytes.length - queueOffset);
      buffers.writePlaintext(position, bytes, queueOffset, length);
      position += length;
      queueOffset += length;
      if (queueOffset < bytes.length) {
        break;
      }
      queuedArrays.remove();
      queueOffset = 0;
    }
    return position;
  }

  /** Sends the first {@code length} bytes of the native plaintext buffer. */
  private void sendPlaintext(int length) {
    try {
      if (directSocket == null) {
        ByteBuffer plaintext = buffers.nativePlaintext.slice(0, length);
        ByteBuffer records = buffers.outboundRecords.clear();
        while (plaintext.hasRemaining()) {
          wrapRecord(plaintext, records);
        }
        sendRecords(records);
      } else if (!directSocket.sendPlaintext(length)) {
        pendingOperationCount++;
      }
    } catch (IOException e) {
      reportFailure(e);
    }
  }

  private SSLEngine getEngine() {
    return Objects.requireNonNull(engine);
  }

  private static SSLEngineResult checkResult(SSLEngineResult result) throws SSLException {
    SSLEngineResult.Status status = result.getStatus();
    if (status == SSLEngineResult.Status.CLOSED
        || status == SSLEngineResult.Status.BUFFER_OVERFLOW) {
      throw new SSLException("the TLS engine reported " + status);
    }
    return result;
  }

  /** Runs the engine's tasks and sends its own messages. Returns whether there were any. */
  private boolean advanceHandshake(HandshakeStatus initialStatus) throws IOException {
    if (initialStatus == HandshakeStatus.NOT_HANDSHAKING
        || initialStatus == HandshakeStatus.NEED_UNWRAP) {
      return false;
    }
    ByteBuffer records = buffers.outboundRecords.clear();
    HandshakeStatus status = initialStatus;
    while (status == HandshakeStatus.NEED_TASK || status == HandshakeStatus.NEED_WRAP) {
      for (Runnable task = getEngine().getDelegatedTask();
          task != null;
          task = getEngine().getDelegatedTask()) {
        task.run();
      }
      status = wrapRecord(buffers.nativePlaintext.slice(0, 0), records);
    }
    sendRecords(records);
    if (status == HandshakeStatus.FINISHED && !isHandshakeFinished) {
      isHandshakeFinished = true;
      beginHandover();
      handleHandshake((X509Certificate) getEngine().getSession().getPeerCertificates()[0]);
    }
    return true;
  }

  private HandshakeStatus wrapRecord(ByteBuffer plaintext, ByteBuffer records) throws IOException {
    if (records.remaining() < TlsBuffers.MAX_RECORD_BYTES) {
      sendRecords(records);
    }
    SSLEngineResult result = checkResult(getEngine().wrap(plaintext, records));
    if (plaintext.hasRemaining() && result.bytesProduced() == 0) {
      throw new SSLException("the TLS engine accepts no data");
    }
    return result.getHandshakeStatus();
  }

  /** Sends the bytes before the position of {@code records}, and clears it. */
  private void sendRecords(ByteBuffer records) throws IOException {
    int length = records.position();
    if (length > 0) {
      pendingOperationCount++;
      getChannel()
          .writeAndFlush(getChannel().alloc().ioBuffer(length).writeBytes(records.flip()))
          .addListener(result -> handleWriteCompletion());
    }
    records.clear();
  }

  /**
   * Makes Netty read into the shared buffer, after the part of a record that the last read left.
   */
  private final class SharedBufferAllocator extends DefaultMaxMessagesRecvByteBufAllocator {
    private static final int MAX_READS_PER_EVENT = 16;

    SharedBufferAllocator() {
      maxMessagesPerRead(MAX_READS_PER_EVENT);
    }

    @Override
    public ExtendedHandle newHandle() {
      return new MaxMessageHandle() {
        @Override
        public ByteBuf allocate(ByteBufAllocator allocator) {
          ByteBuf buffer = buffers.receiveBuffer.retain().clear();
          return partialRecord == null ? buffer : buffer.writeBytes(partialRecord);
        }

        @Override
        public int guess() {
          return buffers.receiveBuffer.capacity();
        }
      };
    }
  }
}
