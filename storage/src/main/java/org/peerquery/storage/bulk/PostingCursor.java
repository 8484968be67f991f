package org.peerquery.storage.bulk;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/** Merges the runs of a {@link PostingSorter}. Used by one thread. */
public final class PostingCursor {
  /** A binary min-heap of the unfinished runs, by their key and then their row ids. */
  private final Run[] heap;

  private int heapSize;
  private final ByteArrayBuilder key = new ByteArrayBuilder();
  private long keyPrefix;
  private boolean hasRowIds;

  PostingCursor(List<SpillFile.Reader> readers) throws IOException {
    heap = new Run[readers.size()];
    for (SpillFile.Reader reader : readers) {
      Run run = new Run(reader);
      if (run.advanceKey()) {
        heap[heapSize++] = run;
      }
    }
    for (int index = heapSize / 2 - 1; index >= 0; index--) {
      siftDown(index);
    }
  }

  /** Skips the unread row ids of the current key. Returns false after the last key. */
  public boolean advanceKey() throws IOException {
    while (hasRowIds) {
      readRowId();
    }
    if (heapSize == 0) {
      return false;
    }
    key.clear();
    key.appendBytes(heap[0].key);
    keyPrefix = heap[0].keyPrefix;
    hasRowIds = true;
    return true;
  }

  /** Returns an array that starts with the current key. */
  public byte[] getKey() {
    return key.bytes;
  }

  public int getKeyLength() {
    return key.size;
  }

  /** Returns the next row id of the current key, or 0 after the last. */
  public long readRowId() throws IOException {
    while (hasRowIds) {
      Run run = heap[0];
      long difference = run.reader.readVarint();
      if (difference != 0) {
        run.rowId += difference;
        return run.rowId;
      }
      if (!run.advanceKey()) {
        heap[0] = heap[--heapSize];
      }
      siftDown(0);
      hasRowIds =
          heapSize > 0 && heap[0].keyPrefix == keyPrefix && compareKeys(heap[0].key, key) == 0;
    }
    return 0;
  }

  private void siftDown(int startIndex) {
    Run run = heap[startIndex];
    int index = startIndex;
    for (int child = 2 * index + 1; child < heapSize; child = 2 * index + 1) {
      if (child + 1 < heapSize && heap[child + 1].precedes(heap[child])) {
        child++;
      }
      if (!heap[child].precedes(run)) {
        break;
      }
      heap[index] = heap[child];
      index = child;
    }
    heap[index] = run;
  }

  /** The keys must have the same {@link Run#keyPrefix}. */
  private static int compareKeys(ByteArrayBuilder left, ByteArrayBuilder right) {
    return left.size <= Long.BYTES || right.size <= Long.BYTES
        ? left.size - right.size
        : Arrays.compareUnsigned(
            left.bytes, Long.BYTES, left.size, right.bytes, Long.BYTES, right.size);
  }

  private static final class Run {
    final SpillFile.Reader reader;
    final long baseRowId;
    final ByteArrayBuilder key = new ByteArrayBuilder();

    /** The first 8 bytes of the key, padded with zeros, and with the sign bit inverted. */
    long keyPrefix;

    long rowId;

    Run(SpillFile.Reader reader) throws IOException {
      this.reader = reader;
      baseRowId = reader.readVarint();
    }

    boolean advanceKey() throws IOException {
      if (!reader.hasRemaining()) {
        return false;
      }
      int length = (int) reader.readVarint();
      key.clear();
      key.reserveBytes(length);
      reader.readBytes(key.bytes, length);
      key.size = length;
      long prefix = 0;
      for (int index = 0; index < Long.BYTES; index++) {
        prefix = prefix << Byte.SIZE | (index < length ? key.bytes[index] & 0xFF : 0);
      }
      keyPrefix = prefix ^ Long.MIN_VALUE;
      rowId = baseRowId;
      return true;
    }

    boolean precedes(Run other) {
      if (keyPrefix != other.keyPrefix) {
        return keyPrefix < other.keyPrefix;
      }
      int order = compareKeys(key, other.key);
      return order != 0 ? order < 0 : baseRowId < other.baseRowId;
    }
  }
}
