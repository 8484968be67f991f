package org.peerquery.postgres.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Buffers and sends the messages to one client. Confined to its session's thread, which it blocks
 * until the client has read them.
 */
public final class MessageWriter {
  private static final int FLUSH_THRESHOLD_BYTES = 64 << 10;
  private static final long WRITE_TIMEOUT_SECONDS = 60;

  private final Channel channel;
  private final LongConsumer waitListener;
  private ByteBuf buffer = Unpooled.buffer();
  private boolean hasFailed;

  /** {@code waitListener} gets the nanoseconds of each wait for the client to read. */
  public MessageWriter(Channel channel, LongConsumer waitListener) {
    this.waitListener = waitListener;
    this.channel = channel;
  }

  public void writePasswordRequest() {
    writeMessage('R', () -> buffer.writeInt(3));
  }

  public void writeAuthenticationOk() {
    writeMessage('R', () -> buffer.writeInt(0));
  }

  public void writeProtocolVersion(int version, List<String> unknownOptions) {
    writeMessage(
        'v',
        () -> {
          buffer.writeInt(version).writeInt(unknownOptions.size());
          unknownOptions.forEach(this::writeString);
        });
  }

  /** {@code cancelKey} is the process id, followed by the secret. */
  public void writeBackendKey(long cancelKey) {
    writeMessage('K', () -> buffer.writeLong(cancelKey));
  }

  public void writeParameterStatus(String name, String value) {
    writeStrings('S', name, value);
  }

  public void writeReadyForQuery(boolean isInTransaction) {
    writeMessage('Z', () -> buffer.writeByte(isInTransaction ? 'T' : 'I'));
  }

  public void writeParseComplete() {
    writeStrings('1');
  }

  public void writeBindComplete() {
    writeStrings('2');
  }

  public void writeCloseComplete() {
    writeStrings('3');
  }

  public void writePortalSuspended() {
    writeStrings('s');
  }

  /** An empty {@code tag} stands for an empty statement. */
  public void writeCommandComplete(String tag) {
    if (tag.isEmpty()) {
      writeStrings('I');
    } else {
      writeStrings('C', tag);
    }
  }

  public void writeParameterDescription(List<Integer> oids) {
    writeMessage(
        't',
        () -> {
          buffer.writeShort(oids.size());
          oids.forEach(buffer::writeInt);
        });
  }

  /** Writes NoData if {@code fields} is empty. */
  public void writeRowDescription(List<Field> fields, Formats formats) {
    if (fields.isEmpty()) {
      writeStrings('n');
      return;
    }
    writeMessage(
        'T',
        () -> {
          buffer.writeShort(fields.size());
          for (int index = 0; index < fields.size(); index++) {
            PostgresType type = fields.get(index).type();
            writeString(fields.get(index).name());
            // The field is no column of a table, and its type has no modifier.
            buffer.writeInt(0).writeShort(0);
            buffer.writeInt(type.getOid()).writeShort(type.getByteCount()).writeInt(-1);
            buffer.writeShort(formats.isBinary(index) ? 1 : 0);
          }
        });
  }

  /** {@code cells} are in the text format. */
  public void writeDataRow(List<@Nullable String> cells, List<Field> fields, Formats formats) {
    writeMessage(
        'D',
        () -> {
          buffer.writeShort(cells.size());
          for (int index = 0; index < cells.size(); index++) {
            String cell = cells.get(index);
            if (cell == null) {
              buffer.writeInt(-1);
              continue;
            }
            byte[] bytes =
                formats.isBinary(index)
                    ? fields.get(index).type().encodeBinary(cell)
                    : encodeText(cell);
            buffer.writeInt(bytes.length).writeBytes(bytes);
          }
        });
  }

  public void writeWarning(String message) {
    writeDiagnostic('N', "WARNING", SqlState.WARNING, message);
  }

  public void writeError(Throwable failure, boolean isFatal) {
    PostgresException error = PostgresException.ofFailure(failure);
    writeDiagnostic(
        'E', isFatal ? "FATAL" : "ERROR", error.getState(), String.valueOf(error.getMessage()));
  }

  /** Throws, and closes the connection, if the write fails or the client does not read in time. */
  public void flushMessages() {
    if (!tryFlushMessages()) {
      throw SqlState.PROTOCOL_VIOLATION.createError("cannot write to the client");
    }
  }

  /** Sends nothing after a failed write, since the client would not notice the gap. */
  public boolean tryFlushMessages() {
    ByteBuf messages = buffer;
    buffer = Unpooled.buffer();
    hasFailed = hasFailed || !channel.isActive() || !awaitWrite(channel.writeAndFlush(messages));
    if (hasFailed && channel.isOpen()) {
      var _ = channel.close();
    }
    return !hasFailed;
  }

  private boolean awaitWrite(ChannelFuture write) {
    // A write that is unfinished after its turn on the event loop has filled the socket's buffer.
    CompletableFuture<Long> waitStartNanos = new CompletableFuture<>();
    channel
        .eventLoop()
        .execute(
            () -> {
              if (!write.isDone()) {
                waitStartNanos.complete(System.nanoTime());
              }
            });
    write.awaitUninterruptibly(WRITE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    if (waitStartNanos.isDone()) {
      waitListener.accept(System.nanoTime() - waitStartNanos.join());
    }
    return write.isSuccess();
  }

  private void writeDiagnostic(char type, String severity, SqlState state, String message) {
    writeStrings(type, "S" + severity, "V" + severity, "C" + state.getCode(), "M" + message, "");
  }

  private void writeStrings(char type, String... texts) {
    writeMessage(type, () -> Arrays.stream(texts).forEach(this::writeString));
  }

  private void writeString(String text) {
    buffer.writeBytes(encodeText(text)).writeByte(0);
  }

  /** A C client would silently end the text at a NUL character. */
  static byte[] encodeText(String text) {
    return text.replace('\0', '\uFFFD').getBytes(StandardCharsets.UTF_8);
  }

  private void writeMessage(char type, Runnable bodyWriter) {
    int startIndex = buffer.writerIndex();
    buffer.writeByte(type).writeInt(0);
    try {
      bodyWriter.run();
    } catch (RuntimeException failure) {
      buffer.writerIndex(startIndex);
      throw failure;
    }
    buffer.setInt(startIndex + 1, buffer.writerIndex() - startIndex - 1);
    if (buffer.writerIndex() >= FLUSH_THRESHOLD_BYTES) {
      flushMessages();
    }
  }
}
