package org.peerquery.storage.bulk;

/**
 * Encodes the values of indexes as keys of a {@link PostingSorter}, ordered by index number and
 * then as in SQLite: integers, texts, blobs. Each key starts with a byte above all ASCII codes.
 */
public final class IndexKeys {
  /** The tag of an integer is this plus its length, or minus that and 1 if it is negative. */
  private static final int ZERO_TAG = 16;

  private static final int TEXT_TAG = 32;
  private static final int BLOB_TAG = 33;
  private static final int TAG_OFFSET = 2;
  private static final int VALUE_OFFSET = 3;

  private final PostingSorter sorter;
  private final ByteArrayBuilder key = new ByteArrayBuilder();

  public IndexKeys(PostingSorter sorter) {
    this.sorter = sorter;
  }

  public void addInteger(int indexNumber, long value) {
    int length = 0;
    for (long rest = value ^ (value >> 63); rest != 0; rest >>= Byte.SIZE) {
      length++;
    }
    beginKey(indexNumber, value < 0 ? ZERO_TAG - 1 - length : ZERO_TAG + length);
    key.appendInteger(value, length);
    sorter.addKey(key.bytes, 0, key.size);
  }

  public void addText(int indexNumber, byte[] text) {
    addBytes(indexNumber, TEXT_TAG, text);
  }

  public void addBlob(int indexNumber, byte[] blob) {
    addBytes(indexNumber, BLOB_TAG, blob);
  }

  /** Returns -1 if the current key of {@code cursor} starts with an ASCII code. */
  public static int readIndexNumber(PostingCursor cursor) {
    byte[] bytes = cursor.getKey();
    return bytes[0] >= 0 ? -1 : (bytes[0] & 0x7F) << Byte.SIZE | (bytes[1] & 0xFF);
  }

  /** Adds the value of the current key of {@code cursor} to {@code record}. */
  public static void readValue(PostingCursor cursor, RecordBuilder record) {
    byte[] bytes = cursor.getKey();
    int tag = bytes[TAG_OFFSET];
    if (tag == TEXT_TAG) {
      record.addText(bytes, VALUE_OFFSET, cursor.getKeyLength() - VALUE_OFFSET);
    } else if (tag == BLOB_TAG) {
      record.addBlob(bytes, VALUE_OFFSET, cursor.getKeyLength() - VALUE_OFFSET);
    } else {
      long value = tag < ZERO_TAG ? -1 : 0;
      for (int index = VALUE_OFFSET; index < cursor.getKeyLength(); index++) {
        value = value << Byte.SIZE | (bytes[index] & 0xFF);
      }
      record.addInteger(value);
    }
  }

  private void addBytes(int indexNumber, int tag, byte[] bytes) {
    beginKey(indexNumber, tag);
    key.appendBytes(bytes, 0, bytes.length);
    sorter.addKey(key.bytes, 0, key.size);
  }

  private void beginKey(int indexNumber, int tag) {
    key.bytes[0] = (byte) (0x80 | indexNumber >> Byte.SIZE);
    key.bytes[1] = (byte) indexNumber;
    key.bytes[TAG_OFFSET] = (byte) tag;
    key.size = VALUE_OFFSET;
  }
}
