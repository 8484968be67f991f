package org.peerquery.postgres.protocol;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** A message from the client, whose fields are read in order. Not thread-safe. */
public final class FrontendMessage {
  /** The type of the messages that have no type byte. */
  public static final char STARTUP_TYPE = 0;

  private final char type;
  private final ByteBuffer body;
  private final long arrivalNanos;

  /** {@code arrivalNanos} is the {@link System#nanoTime} at which the last byte arrived. */
  public FrontendMessage(char type, byte[] body, long arrivalNanos) {
    this.arrivalNanos = arrivalNanos;
    this.type = type;
    this.body = ByteBuffer.wrap(body);
  }

  public char getType() {
    return type;
  }

  public long getArrivalNanos() {
    return arrivalNanos;
  }

  public int getByteCount() {
    return body.capacity();
  }

  public char readChar() {
    return (char) (readSlice(1).get() & 0xff);
  }

  /** Reads an unsigned 16-bit integer. */
  public int readShort() {
    return Short.toUnsignedInt(readSlice(Short.BYTES).getShort());
  }

  public int readInt() {
    return readSlice(Integer.BYTES).getInt();
  }

  public long readLong() {
    return readSlice(Long.BYTES).getLong();
  }

  public String readString() {
    int length = 0;
    while (length < body.remaining() && body.get(body.position() + length) != 0) {
      length++;
    }
    return decodeText(readSlice(length + 1).limit(length));
  }

  /** Reads a value with its length, or null for NULL. */
  public @Nullable ByteBuffer readValue() {
    int length = readInt();
    return length == -1 ? null : readSlice(length);
  }

  static String decodeText(ByteBuffer bytes) {
    try {
      return StandardCharsets.UTF_8.newDecoder().decode(bytes).toString();
    } catch (CharacterCodingException _) {
      throw SqlState.INVALID_ENCODING.createError(
          "the text is not valid UTF-8; set the client's encoding to UTF8");
    }
  }

  private ByteBuffer readSlice(int length) {
    if (length < 0 || length > body.remaining()) {
      throw SqlState.PROTOCOL_VIOLATION.createError("a message ends within one of its fields");
    }
    ByteBuffer slice = body.slice(body.position(), length);
    body.position(body.position() + length);
    return slice;
  }
}
