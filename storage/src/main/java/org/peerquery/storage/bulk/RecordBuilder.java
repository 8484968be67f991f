package org.peerquery.storage.bulk;

/** Encodes one row or index entry as in https://sqlite.org/fileformat.html#record_format. */
public final class RecordBuilder {
  private static final int ZERO_TYPE = 8;
  private static final int BLOB_TYPE = 12;
  private static final int TEXT_TYPE = 13;

  private final ByteArrayBuilder types = new ByteArrayBuilder();
  private final ByteArrayBuilder values = new ByteArrayBuilder();
  private int markedTypesSize;
  private int markedValuesSize;

  /** Removes all values. */
  public RecordBuilder clear() {
    types.clear();
    values.clear();
    return this;
  }

  /** Remembers the current values for {@link #resetToMark}. */
  public void markValues() {
    markedTypesSize = types.size;
    markedValuesSize = values.size;
  }

  public RecordBuilder resetToMark() {
    types.size = markedTypesSize;
    values.size = markedValuesSize;
    return this;
  }

  public RecordBuilder addNull() {
    types.appendByte(0);
    return this;
  }

  public RecordBuilder addInteger(long value) {
    if (value == 0 || value == 1) {
      types.appendByte(ZERO_TYPE + (int) value);
      return this;
    }
    int byteCount = 1;
    for (long rest = (value ^ (value >> 63)) >> 7; rest != 0; rest >>= Byte.SIZE) {
      byteCount++;
    }
    // The types 5 and 6 have 6 and 8 bytes.
    int type = byteCount <= 4 ? byteCount : byteCount <= 6 ? 5 : 6;
    types.appendByte(type);
    values.appendInteger(value, type <= 4 ? type : 2 * type - 4);
    return this;
  }

  /** {@code bytes} are in UTF-8. */
  public RecordBuilder addText(byte[] bytes, int offset, int length) {
    return addBytes(TEXT_TYPE, bytes, offset, length);
  }

  public RecordBuilder addBlob(byte[] bytes, int offset, int length) {
    return addBytes(BLOB_TYPE, bytes, offset, length);
  }

  int getByteCount() {
    return getHeaderSize() + values.size;
  }

  void appendTo(ByteArrayBuilder target) {
    target.appendVarint(getHeaderSize());
    target.appendBytes(types);
    target.appendBytes(values);
  }

  private RecordBuilder addBytes(int type, byte[] bytes, int offset, int length) {
    types.appendVarint(type + 2L * length);
    values.appendBytes(bytes, offset, length);
    return this;
  }

  /** The header includes its own length. */
  private int getHeaderSize() {
    return types.size
        + ByteArrayBuilder.countVarintBytes(
            types.size + ByteArrayBuilder.countVarintBytes(types.size));
  }
}
