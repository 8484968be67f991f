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
  private static final int BUCKETS_PER_PAGE = 1_024;
  private static final int PAGES_PER_CHUNK = 4;

  /** A slot holds its entry's offset in the unbounded log, above this many bits of its hash. */
  private static final int TAG_BITS = 10;

  private static final int TAG_MASK = (1 << TAG_BITS) - 1;

  private final int chunkCount;
  private final long capacityBytes;
  private final List<ByteBuffer> chunks = new ArrayList<>();

  /** The hash table. Allocating all of it at once would block the event loop. */
  private final long[] @Nullable [] pages;

  /** Starts above {@code capacityBytes}, so that an unused slot reads as an overwritten entry. */
  private long endPosition;

  RingCache(int chunkCount) {
    this.chunkCount = chunkCount;
    this.capacityBytes = (long) chunkCount * CHUNK_BYTES;
    this.pages = new long[chunkCount * PAGES_PER_CHUNK][];
    this.endPosition = 2 * capacityBytes;
  }

  /** Equal keys must come with equal hashes. */
  byte @Nullable [] findValue(int hash, byte[] key) {
    int bucket = findBucket(hash);
    long[] slots = pages[bucket / BUCKETS_PER_PAGE];
    if (slots == null) {
      return null;
    }
    int firstSlot = bucket % BUCKETS_PER_PAGE * SLOTS_PER_BUCKET;
    for (int slot = firstSlot; slot < firstSlot + SLOTS_PER_BUCKET; slot++) {
      long position = slots[slot] >>> TAG_BITS;
      byte[] value =
          ((slots[slot] ^ hash) & TAG_MASK) == 0 && endPosition - position <= capacityBytes
              ? readValue(position, key)
              : null;
      if (value != null) {
        if (endPosition - position > capacityBytes / 2) {
          slots[slot] = appendEntry(hash, key, value);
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
    int bucket = findBucket(hash);
    long[] slots = pages[bucket / BUCKETS_PER_PAGE];
    if (slots == null) {
      slots = new long[BUCKETS_PER_PAGE * SLOTS_PER_BUCKET];
      pages[bucket / BUCKETS_PER_PAGE] = slots;
    }
    int firstSlot = bucket % BUCKETS_PER_PAGE * SLOTS_PER_BUCKET;
    int oldestSlot = firstSlot;
    for (int slot = firstSlot + 1; slot < firstSlot + SLOTS_PER_BUCKET; slot++) {
      if (slots[slot] < slots[oldestSlot]) {
        oldestSlot = slot;
      }
    }
    slots[oldestSlot] = appendEntry(hash, key, value);
  }

  private int findBucket(int hash) {
    long fraction = Integer.toUnsignedLong(hash * 0x9E3779B9);
    return (int) ((fraction * pages.length * BUCKETS_PER_PAGE) >>> Integer.SIZE);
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

  /** Returns the content of the new entry's slot. */
  private long appendEntry(int hash, byte[] key, byte[] value) {
    int length = HEADER_BYTES + key.length + value.length;
    long remainingBytes = CHUNK_BYTES - endPosition % CHUNK_BYTES;
    long position = length <= remainingBytes ? endPosition : endPosition + remainingBytes;
    if (position % CHUNK_BYTES == 0 && chunks.size() < chunkCount) {
      chunks.add(ByteBuffer.allocate(CHUNK_BYTES));
    }
    seekPosition(position).putInt(key.length).putInt(value.length).put(key).put(value);
    endPosition = position + length;
    return position << TAG_BITS | (hash & TAG_MASK);
  }

  private ByteBuffer seekPosition(long position) {
    return chunks
        .get((int) (position / CHUNK_BYTES % chunkCount))
        .position((int) (position % CHUNK_BYTES));
  }
}
