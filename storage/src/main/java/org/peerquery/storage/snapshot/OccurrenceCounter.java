package org.peerquery.storage.snapshot;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/**
 * Numbers the occurrences of keys in a {@link RowHashSet}, so the heap does not limit their count.
 * No key may be a prefix of another. Used by one thread.
 */
public final class OccurrenceCounter implements AutoCloseable {
  private final RowHashSet hashes;

  /** {@code directory} receives the temporary files. */
  public OccurrenceCounter(Path directory) throws IOException {
    hashes = new RowHashSet(directory, 0);
  }

  /** Returns 1 for the first call with {@code key}, 2 for the second, and so on. */
  public long assignOrdinal(ByteString key) throws IOException {
    if (hashes.markHash(RowHash.hashRow(key)) == RowHashSet.State.ABSENT) {
      return 1;
    }
    long ordinal = findNextOrdinal(key);
    hashes.addHash(RowHash.hashRow(appendOrdinal(key, ordinal)));
    return ordinal;
  }

  @Override
  public void close() {
    hashes.close();
  }

  static ByteString appendOrdinal(ByteString key, long ordinal) {
    return key.concat(ByteString.copyFrom(ByteBuffer.allocate(Long.BYTES).putLong(0, ordinal)));
  }

  /** An exponential search of the assigned ordinals, which needs no counter in the heap. */
  private long findNextOrdinal(ByteString key) {
    long assigned = 1;
    while (isAssigned(key, 2 * assigned)) {
      assigned *= 2;
    }
    for (long step = assigned / 2; step > 0; step /= 2) {
      if (isAssigned(key, assigned + step)) {
        assigned += step;
      }
    }
    return assigned + 1;
  }

  private boolean isAssigned(ByteString key, long ordinal) {
    return hashes.containsHash(RowHash.hashRow(appendOrdinal(key, ordinal)));
  }
}
