package org.peerquery.wire;

import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Row;
import org.peerquery.model.Values;

/** Builds a binary message that {@link ByteReader} reads. Not thread-safe. */
public final class ByteWriter {
  static final int NULL_TAG = 0;
  static final int TEXT_TAG = 1;
  static final int INTEGER_TAG = 2;
  static final int DECIMAL_TAG = 3;
  static final int DATE_TAG = 4;
  static final int BOOLEAN_TAG = 5;

  private byte[] buffer = new byte[256];
  private int size;

  public int size() {
    return size;
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(buffer, size);
  }

  /** Discards the content, and keeps the buffer. */
  void clear() {
    size = 0;
  }

  public void writeByte(int value) {
    ensureCapacity(1);
    buffer[size++] = (byte) value;
  }

  public void writeBoolean(boolean value) {
    writeByte(value ? 1 : 0);
  }

  /** Writes an unsigned variable-length integer, 7 bits a byte. */
  public void writeVarint(long value) {
    ensureCapacity(10);
    long remaining = value;
    while ((remaining & ~0x7FL) != 0) {
      buffer[size++] = (byte) (remaining | 0x80);
      remaining >>>= 7;
    }
    buffer[size++] = (byte) remaining;
  }

  /** Writes a signed integer in zigzag encoding. */
  public void writeLong(long value) {
    writeVarint((value << 1) ^ (value >> 63));
  }

  @SuppressWarnings("EnumOrdinal") // The order of the constants is part of each versioned format.
  public void writeEnum(Enum<?> value) {
    writeByte(value.ordinal());
  }

  /** Writes {@code bytes} after their length. */
  public void writeBytes(byte[] bytes) {
    writeVarint(bytes.length);
    appendBytes(bytes);
  }

  void appendBytes(byte[] bytes) {
    ensureCapacity(bytes.length);
    System.arraycopy(bytes, 0, buffer, size, bytes.length);
    size += bytes.length;
  }

  public void writeString(String text) {
    writeBytes(text.getBytes(StandardCharsets.UTF_8));
  }

  public <T> void writeList(Collection<T> elements, Consumer<T> elementWriter) {
    writeVarint(elements.size());
    for (T element : elements) {
      elementWriter.accept(element);
    }
  }

  /** Writes a {@link Values canonical value} or NULL. */
  @SuppressWarnings(
      "IfChainToSwitch") // A pattern switch is linked at run time and is slow under C1.
  public void writeValue(@Nullable Object value) {
    if (value == null) {
      writeByte(NULL_TAG);
    } else if (value instanceof String text) {
      writeByte(TEXT_TAG);
      writeString(text);
    } else if (value instanceof Long integer) {
      writeByte(INTEGER_TAG);
      writeLong(integer);
    } else if (value instanceof LocalDate date) {
      writeByte(DATE_TAG);
      writeLong(date.toEpochDay());
    } else if (value instanceof Boolean flag) {
      writeByte(BOOLEAN_TAG);
      writeBoolean(flag);
    } else {
      writeByte(DECIMAL_TAG);
      writeString(Values.formatValue(value));
    }
  }

  public void writeRow(Row row) {
    writeVarint(row.size());
    for (int column = 0; column < row.size(); column++) {
      writeValue(row.get(column));
    }
  }

  public void writeRows(List<Row> rows) {
    if (rows instanceof EncodedRows encoded) {
      encoded.writeTo(this);
    } else {
      writeList(rows, this::writeRow);
    }
  }

  private void ensureCapacity(int byteCount) {
    if (size + byteCount > buffer.length) {
      buffer = Arrays.copyOf(buffer, Math.max(2 * buffer.length, size + byteCount));
    }
  }
}
