package org.peerquery.wire;

import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Fraction;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Row;
import org.peerquery.model.ValueType;
import org.peerquery.model.Values;

/**
 * Reads what {@link ByteWriter} wrote. Malformed input throws {@link ErrorCode#MALFORMED_MESSAGE},
 * and no length in it can exceed the bytes that remain. Not thread-safe.
 */
public final class ByteReader {
  private static final long MIN_EPOCH_DAY = LocalDate.of(1, 1, 1).toEpochDay();
  private static final long MAX_EPOCH_DAY = LocalDate.of(9999, 12, 31).toEpochDay();

  private final byte[] buffer;
  private int position;

  public ByteReader(byte[] buffer) {
    this.buffer = buffer;
  }

  public boolean hasRemaining() {
    return position < buffer.length;
  }

  /** Returns the exception that reports {@code problem} at the current position. */
  public PeerQueryException createError(String problem) {
    return new PeerQueryException(
        ErrorCode.MALFORMED_MESSAGE, "malformed message at byte " + position + ": " + problem);
  }

  public int readByte() {
    if (!hasRemaining()) {
      throw createError("unexpected end");
    }
    return buffer[position++] & 0xFF;
  }

  public boolean readBoolean() {
    return readByte() != 0;
  }

  public long readVarint() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int next = readByte();
      value |= (long) (next & 0x7F) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    throw createError("varint is longer than 10 bytes");
  }

  public long readLong() {
    long encoded = readVarint();
    return (encoded >>> 1) ^ -(encoded & 1);
  }

  /** Reads a varint that must be less than {@code bound}. */
  public int readIndex(int bound) {
    long value = readVarint();
    if (value < 0 || value >= bound) {
      throw createError("index " + value + " is not less than " + bound);
    }
    return (int) value;
  }

  /** Reads the number of elements that follow, each of which takes at least one byte. */
  public int readCount() {
    long count = readVarint();
    if (count < 0 || count > buffer.length - position) {
      throw createError("count " + count + " exceeds the remaining bytes");
    }
    return (int) count;
  }

  public <T extends Enum<T>> T readEnum(T[] constants) {
    return constants[readIndex(constants.length)];
  }

  public byte[] readBytes() {
    int length = readCount();
    position += length;
    return Arrays.copyOfRange(buffer, position - length, position);
  }

  public String readString() {
    int length = readCount();
    position += length;
    return new String(buffer, position - length, length, StandardCharsets.UTF_8);
  }

  public <T> List<T> readList(Supplier<T> elementReader) {
    int count = readCount();
    List<T> elements = new ArrayList<>(Math.min(count, 1024));
    for (int index = 0; index < count; index++) {
      elements.add(elementReader.get());
    }
    return elements;
  }

  public @Nullable Object readNullableValue() {
    int tag = readByte();
    return switch (tag) {
      case ByteWriter.NULL_TAG -> null;
      case ByteWriter.TEXT_TAG -> readString();
      case ByteWriter.INTEGER_TAG -> readLong();
      case ByteWriter.DECIMAL_TAG -> readDecimal();
      case ByteWriter.DATE_TAG -> readDate();
      case ByteWriter.BOOLEAN_TAG -> readBoolean();
      default -> throw createError("unknown value tag " + tag);
    };
  }

  public Object readValue() {
    Object value = readNullableValue();
    if (value == null) {
      throw createError("unexpected NULL");
    }
    return value;
  }

  public Row readRow() {
    @Nullable Object[] cells = new Object[readCount()];
    for (int column = 0; column < cells.length; column++) {
      cells[column] = readNullableValue();
    }
    return new Row(cells);
  }

  private Object readDecimal() {
    String text = readString();
    Object value =
        text.contains("/")
            ? Fraction.parseFraction(text)
            : Values.parseCanonical(ValueType.DECIMAL, text);
    if (value == null) {
      throw createError("invalid decimal");
    }
    return value;
  }

  private LocalDate readDate() {
    long epochDay = readLong();
    if (epochDay < MIN_EPOCH_DAY || epochDay > MAX_EPOCH_DAY) {
      throw createError("epoch day " + epochDay + " is out of range");
    }
    return LocalDate.ofEpochDay(epochDay);
  }
}
