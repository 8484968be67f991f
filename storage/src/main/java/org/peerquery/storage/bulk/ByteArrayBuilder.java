package org.peerquery.storage.bulk;

import java.util.Arrays;

/** A growing array of bytes, with the integer encodings of SQLite's file format. */
final class ByteArrayBuilder {
  private static final int MAX_VARINT_BYTES = 8;

  byte[] bytes = new byte[64];
  int size;

  void clear() {
    size = 0;
  }

  void appendByte(int value) {
    reserveBytes(1);
    bytes[size++] = (byte) value;
  }

  void appendBytes(byte[] source, int offset, int length) {
    reserveBytes(length);
    System.arraycopy(source, offset, bytes, size, length);
    size += length;
  }

  void appendBytes(ByteArrayBuilder source) {
    appendBytes(source.bytes, 0, source.size);
  }

  /** Appends the lowest {@code byteCount} bytes of {@code value}, the most significant first. */
  void appendInteger(long value, int byteCount) {
    reserveBytes(byteCount);
    putInteger(bytes, size, value, byteCount);
    size += byteCount;
  }

  /** Appends big-endian groups of 7 bits. {@code value} must be from 0 to 2^56 - 1. */
  void appendVarint(long value) {
    if (value <= 0x7F && size < bytes.length) {
      bytes[size++] = (byte) value;
    } else {
      appendLongVarint(value);
    }
  }

  void reserveBytes(int byteCount) {
    if (byteCount > bytes.length - size) {
      growArray(byteCount);
    }
  }

  static int countVarintBytes(long value) {
    int byteCount = 1;
    for (long remainder = value >>> 7; remainder != 0; remainder >>>= 7) {
      byteCount++;
    }
    return byteCount;
  }

  static void putInteger(byte[] target, int offset, long value, int byteCount) {
    for (int index = 0; index < byteCount; index++) {
      target[offset + index] = (byte) (value >> (Byte.SIZE * (byteCount - 1 - index)));
    }
  }

  private void appendLongVarint(long value) {
    reserveBytes(MAX_VARINT_BYTES);
    for (int shift = 7 * (countVarintBytes(value) - 1); shift > 0; shift -= 7) {
      bytes[size++] = (byte) ((value >>> shift) | 0x80);
    }
    bytes[size++] = (byte) (value & 0x7F);
  }

  private void growArray(int byteCount) {
    bytes = Arrays.copyOf(bytes, Math.max(size + size / 2, size + byteCount));
  }
}
