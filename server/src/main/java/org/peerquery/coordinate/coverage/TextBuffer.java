package org.peerquery.coordinate.coverage;

import java.util.Arrays;

/** Fills an array whose capacity the caller has bounded beforehand. */
final class TextBuffer {
  private final byte[] bytes;
  private int position;

  /** Starts after the first {@code position} of {@code bytes}. */
  TextBuffer(byte[] bytes, int position) {
    this.bytes = bytes;
    this.position = position;
  }

  int getPosition() {
    return position;
  }

  void writeByte(char character) {
    bytes[position++] = (byte) character;
  }

  void writeBytes(byte[] source) {
    writeBytes(source, 0, source.length);
  }

  void writeBytes(byte[] source, int offset, int length) {
    System.arraycopy(source, offset, bytes, position, length);
    position += length;
  }

  /** Writes again the {@code length} bytes that were written from {@code offset}. */
  void repeatBytes(int offset, int length) {
    writeBytes(bytes, offset, length);
  }

  /** Writes a {@code number} that is not negative. */
  void writeNumber(int number) {
    int end = position + 1;
    for (long limit = 10; number >= limit; limit *= 10) {
      end++;
    }
    for (int index = end - 1, rest = number; index >= position; index--) {
      // Divides by 10, for which C1 would emit a division.
      int quotient = (int) ((rest * 0xCCCCCCCDL) >>> 35);
      bytes[index] = (byte) ('0' + rest - 10 * quotient);
      rest = quotient;
    }
    position = end;
  }

  /** Writes the comma between two elements, unless an array has just begun. */
  void separateElements() {
    if (bytes[position - 1] != '[') {
      writeByte(',');
    }
  }

  /** Returns the text, without a copy if it fills the array. */
  byte[] getText() {
    return position == bytes.length ? bytes : Arrays.copyOf(bytes, position);
  }
}
