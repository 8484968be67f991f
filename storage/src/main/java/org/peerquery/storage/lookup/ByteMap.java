package org.peerquery.storage.lookup;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A map from bytes to a tag and bytes, which only grows. Not thread-safe.
 *
 * <p>It has no object for an entry, so the garbage collector has little to copy or trace. A pause
 * of any relay delays every query; see journal/predicted-results.md.
 */
public final class ByteMap {
  public record Value(int tag, ByteString bytes) {}

  private static final int FIRST_CHUNK_BYTES = 1 << 10;
  private static final int CHUNK_BYTES = 64 << 10;

  /** An entry is the lengths of key and value, the tag, the key and the value, in one chunk. */
  private static final int HEADER_BYTES = 3 * Integer.BYTES;

  private static final int OFFSET_BITS = 16;
  private static final int MAX_CHUNK_COUNT = (1 << 15) - 1;

  private final List<ByteBuffer> chunks = new ArrayList<>();

  /** A used slot holds a hash, the chunk's index plus 1, and the entry's offset in the chunk. */
  private long[] slots = new long[16];

  private int entryCount;
  private long chunkBytes;

  public long getByteCount() {
    return chunkBytes + (long) Long.BYTES * slots.length;
  }

  @SuppressWarnings("ByteBufferBackingArray") // Each chunk is a whole array.
  public @Nullable Value findValue(byte[] key) {
    long slot = slots[findSlot(hashKey(key), key)];
    if (slot == 0) {
      return null;
    }
    ByteBuffer chunk = getChunk(slot);
    int offset = getOffset(slot);
    return new Value(
        chunk.getInt(offset + 2 * Integer.BYTES),
        UnsafeByteOperations.unsafeWrap(
            chunk.array(),
            offset + HEADER_BYTES + key.length,
            chunk.getInt(offset + Integer.BYTES)));
  }

  /** A value that this replaces keeps its memory. */
  public void putValue(byte[] key, int tag, ByteString value) {
    int length = HEADER_BYTES + key.length + value.size();
    if (chunks.isEmpty() || chunks.getLast().remaining() < length) {
      if (chunks.size() == MAX_CHUNK_COUNT) {
        return;
      }
      // A longer entry fills its chunk, so that every offset is below CHUNK_BYTES.
      int capacity = Math.max(length, Math.clamp(chunkBytes, FIRST_CHUNK_BYTES, CHUNK_BYTES));
      chunks.add(ByteBuffer.allocate(capacity));
      chunkBytes += capacity;
    }
    ByteBuffer chunk = chunks.getLast();
    int hash = hashKey(key);
    int index = findSlot(hash, key);
    entryCount += slots[index] == 0 ? 1 : 0;
    slots[index] =
        (long) hash << Integer.SIZE | (long) chunks.size() << OFFSET_BITS | chunk.position();
    value.copyTo(chunk.putInt(key.length).putInt(value.size()).putInt(tag).put(key));
    if (2 * entryCount > slots.length) {
      growTable();
    }
  }

  /** Returns the slot of {@code key}, or a free one if it is absent or null. */
  private int findSlot(int hash, byte @Nullable [] key) {
    int mask = slots.length - 1;
    int index = hash >>> Integer.numberOfLeadingZeros(mask);
    // Steps of 1, 2, 3 and so on visit every slot of a table whose length is a power of two.
    for (int step = 1; slots[index] != 0; step++) {
      if (key != null
          && (int) (slots[index] >>> Integer.SIZE) == hash
          && hasKey(slots[index], key)) {
        break;
      }
      index = (index + step) & mask;
    }
    return index;
  }

  @SuppressWarnings("ByteBufferBackingArray") // Each chunk is a whole array.
  private boolean hasKey(long slot, byte[] key) {
    ByteBuffer chunk = getChunk(slot);
    int start = getOffset(slot) + HEADER_BYTES;
    return Arrays.equals(
        chunk.array(), start, start + chunk.getInt(getOffset(slot)), key, 0, key.length);
  }

  private void growTable() {
    long[] oldSlots = slots;
    slots = new long[2 * oldSlots.length];
    for (long slot : oldSlots) {
      if (slot != 0) {
        slots[findSlot((int) (slot >>> Integer.SIZE), null)] = slot;
      }
    }
  }

  private ByteBuffer getChunk(long slot) {
    return chunks.get(((int) slot >>> OFFSET_BITS) - 1);
  }

  private static int getOffset(long slot) {
    return (int) slot & ((1 << OFFSET_BITS) - 1);
  }

  /** Row numbers differ in few bytes, so a multiplier of 31 would give many of them one hash. */
  private static int hashKey(byte[] key) {
    int hash = 0;
    for (byte value : key) {
      hash = (hash + value + 1) * 0x9E3779B9;
    }
    return hash;
  }
}
