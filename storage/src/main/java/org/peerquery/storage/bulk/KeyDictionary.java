package org.peerquery.storage.bulk;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Numbers distinct byte strings from 0, and sorts them. It allocates no object for a key. */
final class KeyDictionary {
  private static final int ID_BITS = 21;
  static final int MAX_SIZE = 1 << ID_BITS;

  /** A sort compares this many bytes at once, in a long with their count and the key's id. */
  private static final int CHUNK_BYTES = 5;

  private static final int LENGTH_BITS = 3;
  private static final int DIGIT_BITS = 11;
  private static final int MIN_RADIX_SORT_SIZE = 1 << 10;
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  /**
   * For each key, its id and length, and then its bytes in big-endian words, padded with zeros.
   * Members run only the client compiler, under which a library's hash of a short key takes longer
   * than this whole lookup.
   */
  private long[] words = new long[64];

  private int wordCount;

  /** By id, the index in {@link #words}. */
  private int[] offsets = new int[64];

  private int size;

  /** Each has 32 bits of a hash, and an index in {@link #words} plus 1. */
  private long[] slots = new long[64];

  int getSize() {
    return size;
  }

  long getKeyBytes() {
    return (long) wordCount * Long.BYTES;
  }

  void clear() {
    wordCount = 0;
    size = 0;
    Arrays.fill(slots, 0);
  }

  /** Returns the id of the key, which is added if it is new. */
  int addKey(byte[] key, int offset, int length) {
    int start = wordCount;
    int end = start + 1 + ((length + 7) >> 3);
    if (end >= words.length) {
      words = Arrays.copyOf(words, end + end / 2);
    }
    long[] stored = words;
    long mixed = length;
    for (int index = start + 1, position = offset; index < end; index++, position += Long.BYTES) {
      long word =
          position + Long.BYTES <= key.length
              ? (long) LONG_VIEW.get(key, position)
              : readLastWord(key, position);
      stored[index] = word = index + 1 < end ? word : word & -1L << (-length << 3);
      mixed = (mixed ^ word ^ word >>> Integer.SIZE) * HASH_MULTIPLIER;
      mixed ^= mixed >>> Integer.SIZE;
    }
    int hash = (int) mixed;
    int mask = slots.length - 1;
    int slotIndex = hash & mask;
    for (long slot; (slot = slots[slotIndex]) != 0; slotIndex = (slotIndex + 1) & mask) {
      int other = (int) slot - 1;
      if ((int) (slot >> Integer.SIZE) == hash && (int) stored[other] == length) {
        int index = start + 1;
        while (index < end && stored[index] == stored[other + index - start]) {
          index++;
        }
        if (index == end) {
          return (int) (stored[other] >> Integer.SIZE);
        }
      }
    }
    slots[slotIndex] = (long) hash << Integer.SIZE | (start + 1);
    stored[start] = (long) size << Integer.SIZE | length;
    wordCount = end;
    return addOffset(start);
  }

  /** Replaces the content of {@code target} with the key. */
  void readKey(int id, ByteArrayBuilder target) {
    int offset = offsets[id];
    int length = (int) words[offset];
    target.clear();
    target.reserveBytes(length + Long.BYTES);
    for (int position = 0; position < length; position += Long.BYTES) {
      LONG_VIEW.set(target.bytes, position, words[++offset]);
    }
    target.size = length;
  }

  /** Returns the ids in the unsigned order of their keys. Needs {@link #clear} afterwards. */
  int[] sortIds() {
    // The hash table has two elements for each key, and serves as the sort's two arrays.
    long[] entries = slots;
    for (int id = 0; id < size; id++) {
      entries[id] = id;
    }
    // Each unsorted range has its start, its end, and the length of its keys' common prefix.
    int[] ranges = {0, size, 0};
    for (int top = ranges.length; top > 0; ) {
      int depth = ranges[--top];
      int end = ranges[--top];
      int start = ranges[--top];
      for (int index = start; index < end; index++) {
        entries[index] = createEntry((int) entries[index] & (MAX_SIZE - 1), depth);
      }
      sortEntries(entries, start, end);
      for (int first = start, next = start + 1; first < end; first = next++) {
        while (next < end && (entries[next] ^ entries[first]) >>> ID_BITS == 0) {
          next++;
        }
        if (next - first > 1) {
          ranges = top == ranges.length ? Arrays.copyOf(ranges, 2 * top) : ranges;
          ranges[top++] = first;
          ranges[top++] = next;
          ranges[top++] = depth + CHUNK_BYTES;
        }
      }
    }
    int[] ids = new int[size];
    Arrays.setAll(ids, index -> (int) entries[index] & (MAX_SIZE - 1));
    return ids;
  }

  /** The sign bit is inverted, so that signed comparison gives the unsigned order. */
  private long createEntry(int id, int depth) {
    int length = Math.min(CHUNK_BYTES, (int) words[offsets[id]] - depth);
    int index = offsets[id] + 1 + (depth >> 3);
    int shift = (depth & 7) << 3;
    long bits = length == 0 ? 0 : words[index] << shift;
    if (shift + Byte.SIZE * length > Long.SIZE) {
      bits |= words[index + 1] >>> -shift;
    }
    long chunk = bits >>> (Long.SIZE - Byte.SIZE * CHUNK_BYTES);
    return ((chunk << LENGTH_BITS | length) << ID_BITS | id) ^ Long.MIN_VALUE;
  }

  /** A large range takes four passes of a radix sort, between the halves of {@code entries}. */
  private static void sortEntries(long[] entries, int start, int end) {
    if (end - start < MIN_RADIX_SORT_SIZE) {
      Arrays.sort(entries, start, end);
      return;
    }
    int source = start;
    int target = start + entries.length / 2;
    for (int shift = ID_BITS; shift < Long.SIZE; shift += DIGIT_BITS) {
      int[] positions = new int[(1 << DIGIT_BITS) + 1];
      int sourceEnd = source + end - start;
      for (int index = source; index < sourceEnd; index++) {
        positions[getDigit(entries[index], shift) + 1]++;
      }
      positions[0] = target;
      for (int digit = 1; digit < positions.length; digit++) {
        positions[digit] += positions[digit - 1];
      }
      for (int index = source; index < sourceEnd; index++) {
        entries[positions[getDigit(entries[index], shift)]++] = entries[index];
      }
      int sorted = target;
      target = source;
      source = sorted;
    }
  }

  private static int getDigit(long entry, int shift) {
    return (int) ((entry ^ Long.MIN_VALUE) >>> shift) & ((1 << DIGIT_BITS) - 1);
  }

  private static long readLastWord(byte[] key, int position) {
    return (long) LONG_VIEW.get(Arrays.copyOfRange(key, position, position + Long.BYTES), 0);
  }

  private int addOffset(int offset) {
    if (size == offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * size);
    }
    offsets[size++] = offset;
    if (2 * size > slots.length) {
      growSlots();
    }
    return size - 1;
  }

  private void growSlots() {
    long[] oldSlots = slots;
    slots = new long[2 * oldSlots.length];
    for (long slot : oldSlots) {
      if (slot != 0) {
        int index = (int) (slot >> Integer.SIZE) & (slots.length - 1);
        while (slots[index] != 0) {
          index = (index + 1) & (slots.length - 1);
        }
        slots[index] = slot;
      }
    }
  }
}
