package org.peerquery.postgres;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslContext;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.peerquery.postgres.protocol.FrontendMessage;
import org.peerquery.postgres.protocol.PostgresException;
import org.peerquery.postgres.protocol.SqlState;
import org.peerquery.transport.EventLoopStalls;
import org.peerquery.transport.TcpState;
import org.slf4j.LoggerFactory;

/**
 * Frames a client's messages on the event loop, starts TLS, and queues the other messages for the
 * session's thread. It keeps reading while a query runs, so that a disconnect cancels the query.
 */
final class MessageReader extends ByteToMessageDecoder {
  private static final int SSL_REQUEST_CODE = 80_877_103;
  private static final int GSS_REQUEST_CODE = 80_877_104;
  private static final int MAX_UNAUTHENTICATED_BYTES = 8 << 10;
  private static final int MAX_MESSAGE_BYTES = 1 << 20;
  private static final int MAX_QUEUED_COUNT = 32;
  private static final int MESSAGE_OVERHEAD_BYTES = 128;
  private static final long IDLE_TIMEOUT_HOURS = 8;

  private final Channel channel;
  private final @Nullable SslContext tlsContext;
  private final ConnectionMemory memory;

  /** Each entry returns a message, or throws the reason why none follows. */
  private final BlockingQueue<Supplier<FrontendMessage>> queue = new LinkedBlockingQueue<>();

  private volatile int maxMessageBytes = MAX_UNAUTHENTICATED_BYTES;
  private volatile boolean isEncrypted;
  private int negotiationCount;
  private boolean hasStarted;
  private boolean hasFailed;

  /** The memory that is reserved for the message whose body is still arriving. */
  private long reservedBytes;

  MessageReader(Channel channel, @Nullable SslContext tlsContext, ConnectionMemory memory) {
    this.channel = channel;
    this.tlsContext = tlsContext;
    this.memory = memory;
  }

  boolean lacksRequiredTls() {
    return tlsContext != null && !isEncrypted;
  }

  void allowLargeMessages() {
    maxMessageBytes = MAX_MESSAGE_BYTES;
  }

  /** Blocks until the next message has arrived. */
  FrontendMessage takeMessage() throws InterruptedException {
    if (queue.isEmpty()) {
      channel.config().setAutoRead(true);
    }
    Supplier<FrontendMessage> entry = queue.poll(IDLE_TIMEOUT_HOURS, TimeUnit.HOURS);
    if (entry == null) {
      throw SqlState.IDLE_SESSION_TIMEOUT.createError(
          "the connection was idle for " + IDLE_TIMEOUT_HOURS + " hours; reconnect");
    }
    FrontendMessage message = entry.get();
    memory.releaseBytes((long) message.getByteCount() + MESSAGE_OVERHEAD_BYTES);
    return message;
  }

  /** Makes {@link #takeMessage} throw {@code reason} after the queued messages. Thread-safe. */
  void endMessages(PostgresException reason) {
    queue.add(
        () -> {
          throw reason;
        });
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    try {
      while (!hasFailed && hasMessage(input)) {
        readMessage(input);
      }
    } catch (PostgresException failure) {
      hasFailed = true;
      endMessages(failure);
    }
    if (hasFailed) {
      input.skipBytes(input.readableBytes());
    }
  }

  /**
   * The superclass would read on despite {@code autoRead}, since {@link #decode} outputs nothing.
   */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    discardSomeReadBytes();
    context.fireChannelReadComplete();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LoggerFactory.getLogger(MessageReader.class).debug("Closing a PostgreSQL connection", cause);
    var _ = context.close();
  }

  private boolean hasMessage(ByteBuf input) {
    int typeLength = hasStarted ? 1 : 0;
    if (input.readableBytes() < typeLength + Integer.BYTES) {
      return false;
    }
    int length = input.getInt(input.readerIndex() + typeLength);
    if (length < Integer.BYTES || length > maxMessageBytes) {
      throw SqlState.PROTOCOL_VIOLATION.createError(
          "a message has the length %d; the limit is %d bytes".formatted(length, maxMessageBytes));
    }
    if (reservedBytes == 0) {
      long byteCount = (long) length - Integer.BYTES + MESSAGE_OVERHEAD_BYTES;
      memory.reserveBytes(byteCount);
      reservedBytes = byteCount;
    }
    return input.readableBytes() >= typeLength + length;
  }

  private void readMessage(ByteBuf input) {
    char type = hasStarted ? (char) input.readUnsignedByte() : FrontendMessage.STARTUP_TYPE;
    byte[] body = new byte[input.readInt() - Integer.BYTES];
    input.readBytes(body);
    int code = !hasStarted && body.length == Integer.BYTES ? ByteBuffer.wrap(body).getInt() : 0;
    if (code == SSL_REQUEST_CODE || code == GSS_REQUEST_CODE) {
      // Bytes that precede the handshake must not pass for encrypted ones.
      if (input.isReadable() || isEncrypted || ++negotiationCount > 2) {
        throw SqlState.PROTOCOL_VIOLATION.createError("unexpected data with an encryption request");
      }
      memory.releaseBytes(reservedBytes);
      reservedBytes = 0;
      negotiateEncryption(code == SSL_REQUEST_CODE ? tlsContext : null);
      return;
    }
    hasStarted = true;
    reservedBytes = 0;
    if (queue.size() >= MAX_QUEUED_COUNT) {
      channel.config().setAutoRead(false);
    }
    EventLoopStalls.recordRead();
    long latestNanos = TcpState.getArrivalNanos(channel);
    long earliestNanos = EventLoopStalls.getEarliestArrivalNanos(latestNanos);
    FrontendMessage message =
        new FrontendMessage(
            type,
            body,
            earliestNanos != latestNanos && hasLaterStatement(type, input)
                ? earliestNanos
                : latestNanos);
    queue.add(() -> message);
  }

  /**
   * Returns whether {@code input}, which follows a message of {@code type}, has data beyond the
   * next Query, Sync or Flush. The kernel then reports the arrival of that data.
   */
  private static boolean hasLaterStatement(char type, ByteBuf input) {
    long index = input.readerIndex();
    for (char last = type; "QSH".indexOf(last) < 0; ) {
      if (input.writerIndex() - index <= Integer.BYTES) {
        return false;
      }
      last = (char) input.getUnsignedByte((int) index);
      index += 1 + input.getUnsignedInt((int) index + 1);
    }
    return index < input.writerIndex();
  }

  private void negotiateEncryption(@Nullable SslContext context) {
    var _ = channel.writeAndFlush(Unpooled.buffer(1).writeByte(context == null ? 'N' : 'S'));
    if (context != null) {
      channel.pipeline().addFirst(context.newHandler(channel.alloc()));
      isEncrypted = true;
    }
  }
}
