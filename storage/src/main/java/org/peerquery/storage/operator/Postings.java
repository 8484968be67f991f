package org.peerquery.storage.operator;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.function.LongConsumer;
import org.peerquery.storage.bulk.DamagedFileException;
import org.peerquery.storage.bulk.MappedWords;

/**
 * The row ids of each tuple of a {@link TupleIndex}, in sorted segments. All but the last segment
 * are mapped from deleted temporary files, which hold no cell. Thread-safe once it is finished.
 */
final class Postings {
  private static final int ROW_ID_BITS = 40;
  static final int MAX_TUPLE_COUNT = 1 << (Long.SIZE - 1 - ROW_ID_BITS);

  private final int segmentLength;
  private final List<MappedWords> segments = new ArrayList<>(0);

  /** Each has a tuple above {@link #ROW_ID_BITS}, and a row id below. */
  private long[] entries = new long[1];

  private int entryCount;

  Postings(int segmentLength) {
    this.segmentLength = segmentLength;
  }

  /** Returns false if {@code rowId} is negative or too large. */
  boolean addRow(int tuple, long rowId) throws IOException {
    if (entryCount == segmentLength) {
      segments.add(writeSegment());
      entryCount = 0;
    } else if (entryCount == entries.length) {
      entries = Arrays.copyOf(entries, Math.min(segmentLength, 2 * entryCount));
    }
    entries[entryCount++] = (long) tuple << ROW_ID_BITS | rowId;
    return rowId >>> ROW_ID_BITS == 0;
  }

  void finishRows() {
    entries = Arrays.copyOf(entries, entryCount);
    Arrays.sort(entries);
  }

  long getHeapBytes() {
    return (long) Long.BYTES * entries.length;
  }

  boolean isDamaged() {
    return segments.stream().anyMatch(MappedWords::isDamaged);
  }

  /**
   * Passes {@code visitor} the row ids of {@code tuple}, without the first {@code skipCount}.
   * Throws {@link DamagedFileException} if a file is damaged.
   */
  void visitRowIds(int tuple, int skipCount, int maxCount, LongConsumer visitor) {
    int position = -skipCount;
    for (int index = 0; index <= segments.size() && position < maxCount; index++) {
      boolean isMapped = index < segments.size();
      IntToLongFunction segment = isMapped ? segments.get(index)::getWord : each -> entries[each];
      int count = isMapped ? segmentLength : entries.length;
      int start = findFirstEntry(segment, count, tuple);
      int length = findFirstEntry(segment, count, tuple + 1L) - start;
      for (int offset = Math.max(0, -position);
          offset < length && position + offset < maxCount;
          offset++) {
        visitor.accept(segment.applyAsLong(start + offset) & ((1L << ROW_ID_BITS) - 1));
      }
      position += length;
    }
  }

  private static int findFirstEntry(IntToLongFunction segment, int entryCount, long tuple) {
    int low = 0;
    for (int high = entryCount; low < high; ) {
      int middle = (low + high) >>> 1;
      if (segment.applyAsLong(middle) >>> ROW_ID_BITS < tuple) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** The disk space is freed when the garbage collector unmaps the result. */
  private MappedWords writeSegment() throws IOException {
    Arrays.sort(entries);
    ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES * entries.length);
    bytes.asLongBuffer().put(entries);
    try (FileChannel file =
        FileChannel.open(
            Files.createTempFile("peerquery-index", null), READ, WRITE, DELETE_ON_CLOSE)) {
      MappedWords.writeBytes(file, 0, bytes);
      return new MappedWords(file, bytes.limit());
    }
  }
}
