package org.peerquery.wire;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Row;
import org.peerquery.model.Values;

/** Writes the {@link PackedValues packed format} that {@link RowReader} reads. Not thread-safe. */
final class RowWriter {
  static final int NULL_TAG = 0;
  static final int TEXT_TAG = 1;
  static final int INTEGER_TAG = 2;
  static final int DECIMAL_TAG = 3;
  static final int DATE_TAG = 4;
  static final int BOOLEAN_TAG = 5;

  private byte[] buffer = new byte[64];
  private int size;

  /** Returns the content without a copy. Nothing may be written afterwards. */
  ByteString toByteString() {
    return UnsafeByteOperations.unsafeWrap(buffer, 0, size);
  }

  byte[] toByteArray() {
    return Arrays.copyOf(buffer, size);
  }

  /** Discards the content, and keeps the buffer. */
  void clear() {
    size = 0;
  }

  private void writeByte(int value) {
    ensureCapacity(1);
    buffer[size++] = (byte) value;
  }

  private void writeBoolean(boolean value) {
    writeByte(value ? 1 : 0);
  }

  /** Writes an unsigned variable-length integer, 7 bits a byte. */
  private void writeVarint(long value) {
    ensureCapacity(10);
    long remaining = value;
    while ((remaining & ~0x7FL) != 0) {
      buffer[size++] = (byte) (remaining | 0x80);
      remaining >>>= 7;
    }
    buffer[size++] = (byte) remaining;
  }

  /** Writes a signed integer in zigzag encoding. */
  private void writeLong(long value) {
    writeVarint((value << 1) ^ (value >> 63));
  }

  void appendBytes(byte[] bytes) {
    ensureCapacity(bytes.length);
    System.arraycopy(bytes, 0, buffer, size, bytes.length);
    size += bytes.length;
  }

  private void writeString(String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    writeVarint(bytes.length);
    appendBytes(bytes);
  }

  /** Writes a {@link Values canonical value} or NULL. */
  @SuppressWarnings(
      "IfChainToSwitch") // A pattern switch is linked at run time and is slow under C1.
  void writeValue(@Nullable Object value) {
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

  void writeRow(Row row) {
    writeVarint(row.size());
    for (int column = 0; column < row.size(); column++) {
      writeValue(row.get(column));
    }
  }

  void writeRows(List<Row> rows) {
    writeVarint(rows.size());
    if (rows instanceof EncodedRows encoded) {
      ensureCapacity(Math.toIntExact(encoded.getByteCount()));
      encoded.appendTo(this);
    } else {
      rows.forEach(this::writeRow);
    }
  }

  private void ensureCapacity(int byteCount) {
    if (size + byteCount > buffer.length) {
      buffer = Arrays.copyOf(buffer, Math.max(2 * buffer.length, size + byteCount));
    }
  }
}
