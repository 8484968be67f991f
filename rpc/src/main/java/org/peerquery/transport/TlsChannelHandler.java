package org.peerquery.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.security.cert.X509Certificate;
import java.util.ArrayDeque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The lifecycle and the send queue of a channel behind Netty's {@link SslHandler}. That handler
 * encrypts all that is flushed at once, so a large message reaches it in chunks, as the socket
 * takes them. Confined to the event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends in channelInactive.
abstract class TlsChannelHandler extends ChannelInboundHandlerAdapter {
  static final int MAX_QUEUED_BYTES = 32 << 20;

  private static final int CHUNK_BYTES = 64 << 10;
  private static final int MAX_CHUNKS_PER_TURN = 16;

  private final ArrayDeque<byte[]> queuedArrays = new ArrayDeque<>();
  private @Nullable Channel channel;
  private long queuedBytes;

  /** The bytes of the first queued array that are already sent. */
  private int queueOffset;

  private boolean isOpen;

  /** Called once, before any plaintext, when the other end has proved that it holds the key. */
  abstract void handleHandshake(X509Certificate certificate);

  /** Consumes {@code plaintext}, which is valid only during the call. */
  abstract void handlePlaintext(ByteBuf plaintext);

  /** Called once, in a task of its own, after an active channel has closed. */
  abstract void handleClose();

  /** Called when the result of {@link #hasQueueSpace} has changed. */
  void handleQueueSpaceChange() {}

  final void attachChannel(Channel newChannel, SslContext tlsContext) {
    channel = newChannel;
    newChannel.pipeline().addLast(tlsContext.newHandler(newChannel.alloc()), this);
  }

  final Channel getChannel() {
    return Objects.requireNonNull(channel);
  }

  final boolean isOpen() {
    return isOpen;
  }

  /** Sends no close_notify alert, because frames carry their length and expose truncation. */
  final void closeChannel() {
    isOpen = false;
    if (channel != null) {
      ChannelHandlerContext tlsContext = channel.pipeline().context(SslHandler.class);
      (tlsContext == null ? channel : tlsContext).close();
    }
  }

  final void setReading(boolean isEnabled) {
    getChannel().config().setAutoRead(isEnabled);
  }

  final void reportFailure(Throwable error) {
    getChannel().pipeline().fireExceptionCaught(error);
  }

  /** Returns whether the plaintext that waits for the socket is within its bound. */
  final boolean hasQueueSpace() {
    return queuedBytes < MAX_QUEUED_BYTES;
  }

  /** Sends {@code header}, then {@code payload}, and owns both. A failure closes the channel. */
  final void writePlaintext(byte[] header, byte[] payload) {
    if (isOpen) {
      boolean wasIdle = queuedBytes == 0;
      queuedArrays.add(header);
      queuedArrays.add(payload);
      addQueuedBytes(header.length + payload.length);
      if (wasIdle) {
        sendQueuedBytes();
      }
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext handlerContext) {
    isOpen = true;
  }

  @Override
  public final void userEventTriggered(ChannelHandlerContext handlerContext, Object event)
      throws IOException {
    if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess() && isOpen) {
      SslHandler tls = handlerContext.pipeline().get(SslHandler.class);
      handleHandshake((X509Certificate) tls.engine().getSession().getPeerCertificates()[0]);
    }
  }

  @Override
  public final void channelRead(ChannelHandlerContext handlerContext, Object message) {
    ByteBuf plaintext = (ByteBuf) message;
    try {
      handlePlaintext(plaintext);
    } finally {
      plaintext.release();
    }
  }

  @Override
  public final void channelWritabilityChanged(ChannelHandlerContext handlerContext) {
    if (getChannel().isWritable() && queuedBytes > 0) {
      getChannel().eventLoop().execute(this::sendQueuedBytes);
    }
  }

  @Override
  public final void channelInactive(ChannelHandlerContext handlerContext) {
    isOpen = false;
    queuedArrays.clear();
    handleClose();
  }

  private void addQueuedBytes(int byteCount) {
    boolean hadSpace = hasQueueSpace();
    queuedBytes += byteCount;
    if (hadSpace != hasQueueSpace()) {
      handleQueueSpaceChange();
    }
  }

  /** Sends in turns, so that a large message blocks nothing else. */
  private void sendQueuedBytes() {
    for (int chunkCount = 0; isOpen && queuedBytes > 0 && getChannel().isWritable(); chunkCount++) {
      if (chunkCount == MAX_CHUNKS_PER_TURN) {
        getChannel().eventLoop().execute(this::sendQueuedBytes);
        break;
      }
      int length = (int) Math.min(queuedBytes, CHUNK_BYTES);
      getChannel()
          .writeAndFlush(takeChunk(length))
          .addListener(ChannelFutureListener.FIRE_EXCEPTION_ON_FAILURE);
      addQueuedBytes(-length);
    }
  }

  private ByteBuf takeChunk(int length) {
    ByteBuf chunk = getChannel().alloc().directBuffer(length, length);
    for (byte[] bytes = queuedArrays.peek(); bytes != null; bytes = queuedArrays.peek()) {
      int copiedLength = Math.min(chunk.writableBytes(), bytes.length - queueOffset);
      chunk.writeBytes(bytes, queueOffset, copiedLength);
      queueOffset += copiedLength;
      if (queueOffset < bytes.length) {
        break;
      }
      queuedArrays.remove();
      queueOffset = 0;
    }
    return chunk;
  }
}
