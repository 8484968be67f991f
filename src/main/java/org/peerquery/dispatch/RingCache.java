package org.peerquery.dispatch;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A cache of byte arrays in a circular log, which overwrites its oldest entries. An entry that is
 * read in the older half is appended again. Not thread-safe.
 *
 * <p>It has no object for an entry, so the garbage collector has nothing to copy or trace. A pause
 * of any relay delays every query; see journal/predicted-results.md.
 */
final class RingCache {
  /** Just under a G1 region, so that a chunk is never copied and wastes no space. */
  static final int CHUNK_BYTES = (1 << 20) - 64;

  /** An entry is the key's length, the value's length, the key and the value, within one chunk. */
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  private static final int SLOTS_PER_BUCKET = 4;
  private static final int BUCKETS_PER_CHUNK = 4_096;

  private final int chunkCount;
  private final List<ByteBuffer> chunks = new ArrayList<>();
  private final int[] hashes;

  /** For each slot, the offset of its entry in the unbounded log, or -1. */
  private final long[] positions;

  private long oldestPosition;
  private long endPosition;

  RingCache(int chunkCount) {
    this.chunkCount = chunkCount;
    this.hashes = new int[chunkCount * BUCKETS_PER_CHUNK * SLOTS_PER_BUCKET];
    this.positions = new long[hashes.length];
    Arrays.fill(positions, -1);
  }

  /** Equal keys must come with equal hashes. */
  byte @Nullable [] findValue(int hash, byte[] key) {
    int firstSlot = findFirstSlot(hash);
    for (int slot = firstSlot; slot < firstSlot + SLOTS_PER_BUCKET; slot++) {
      byte[] value =
          hashes[slot] == hash && positions[slot] >= oldestPosition
              ? readValue(positions[slot], key)
              : null;
      if (value != null) {
        if (endPosition - positions[slot] > (long) chunkCount * CHUNK_BYTES / 2) {
          positions[slot] = appendEntry(key, value);
        }
        return value;
      }
    }
    return null;
  }

  /** Does nothing if the key is present, or if the entry is larger than a chunk. */
  void offerValue(int hash, byte[] key, byte[] value) {
    if ((long) HEADER_BYTES + key.length + value.length > CHUNK_BYTES
        || findValue(hash, key) != null) {
      return;
    }
    int firstSlot = findFirstSlot(hash);
    int oldestSlot = firstSlot;
    for (int slot = firstSlot + 1; slot < firstSlot + SLOTS_PER_BUCKET; slot++) {
      if (positions[slot] < positions[oldestSlot]) {
        oldestSlot = slot;
      }
    }
    hashes[oldestSlot] = hash;
    positions[oldestSlot] = appendEntry(key, value);
  }

  private int findFirstSlot(int hash) {
    long fraction = Integer.toUnsignedLong(hash * 0x9E3779B9);
    return (int) ((fraction * chunkCount * BUCKETS_PER_CHUNK) >>> Integer.SIZE) * SLOTS_PER_BUCKET;
  }

  @SuppressWarnings("ByteBufferBackingArray") // Each chunk is a whole array.
  private byte @Nullable [] readValue(long position, byte[] key) {
    ByteBuffer chunk = seekPosition(position);
    int keyLength = chunk.getInt();
    int valueLength = chunk.getInt();
    int keyEnd = chunk.position() + keyLength;
    byte[] bytes = chunk.array();
    return Arrays.equals(bytes, chunk.position(), keyEnd, key, 0, key.length)
        ? Arrays.copyOfRange(bytes, keyEnd, keyEnd + valueLength)
        : null;
  }

  private long appendEntry(byte[] key, byte[] value) {
    int length = HEADER_BYTES + key.length + value.length;
    long remainingBytes = CHUNK_BYTES - endPosition % CHUNK_BYTES;
    long position = length <= remainingBytes ? endPosition : endPosition + remainingBytes;
    if (position % CHUNK_BYTES == 0 && chunks.size() < chunkCount) {
      chunks.add(ByteBuffer.allocate(CHUNK_BYTES));
    }
    seekPosition(position).putInt(key.length).putInt(value.length).put(key).put(value);
    endPosition = position + length;
    oldestPosition = Math.max(0, endPosition - (long) chunkCount * CHUNK_BYTES);
    return position;
  }

  private ByteBuffer seekPosition(long position) {
    return chunks
        .get((int) (position / CHUNK_BYTES % chunkCount))
        .position((int) (position % CHUNK_BYTES));
  }
}
