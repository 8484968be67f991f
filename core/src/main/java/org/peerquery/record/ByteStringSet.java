package org.peerquery.record;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * A set of byte strings that only grows, and numbers them in the order of insertion. They share
 * pages, so an element takes about 15 bytes besides its own and is no object for the collector. It
 * holds fewer than 2^24. Only {@link #getElement} needs no lock.
 */
final class ByteStringSet {
  private static final int OFFSET_BITS = 14;
  private static final int PAGE_BYTES = 1 << OFFSET_BITS;
  private static final int MIN_PAGE_BYTES = 128;

  /** A longer element gets a page of its own. The others follow a byte pair with their length. */
  private static final int MAX_SHARED_BYTES = PAGE_BYTES / 8;

  private static final int WHOLE_PAGE_OFFSET = PAGE_BYTES - 1;

  private static final int INDEX_MASK = (1 << 24) - 1;

  private volatile byte[][] pages = new byte[4][];

  /** By element, its page's index above {@link #OFFSET_BITS}, and its offset below. */
  private volatile int[] positions = new int[4];

  /**
   * A used slot holds an element's index plus 1 in {@link #INDEX_MASK}, and bits of its hash above.
   */
  private int[] slots = new int[8];

  private int elementCount;
  private int pageCount;
  private int openPageIndex;
  private int freeBytes;
  private long pageBytes;

  /** Adds {@code element} unless it is present, and returns its index. */
  int addElement(ByteString element) {
    long hash = hashElement(element);
    int slot = findSlot(element, hash);
    if (slots[slot] != 0) {
      return (slots[slot] & INDEX_MASK) - 1;
    }
    if (elementCount == positions.length) {
      positions = Arrays.copyOf(positions, elementCount + elementCount / 2);
    }
    int position = copyElement(element);
    positions[elementCount++] = position;
    slots[slot] = computeTag(hash) | elementCount;
    if (3L * elementCount > 2L * slots.length) {
      slots = new int[2 * slots.length];
      for (int index = 0; index < elementCount; index++) {
        ByteString stored = getElement(index);
        long storedHash = hashElement(stored);
        slots[findSlot(stored, storedHash)] = computeTag(storedHash) | (index + 1);
      }
    }
    return elementCount - 1;
  }

  /** Returns -1 if {@code element} is absent. */
  int findIndex(ByteString element) {
    return (slots[findSlot(element, hashElement(element))] & INDEX_MASK) - 1;
  }

  /** Returns a view, which never changes. */
  ByteString getElement(int index) {
    int position = positions[index];
    byte[] page = pages[position >>> OFFSET_BITS];
    int offset = position & (PAGE_BYTES - 1);
    return offset == WHOLE_PAGE_OFFSET
        ? UnsafeByteOperations.unsafeWrap(page)
        : UnsafeByteOperations.unsafeWrap(
            page, offset + Short.BYTES, page[offset] << Byte.SIZE | (page[offset + 1] & 0xFF));
  }

  int size() {
    return elementCount;
  }

  long getByteCount() {
    return pageBytes + Integer.BYTES * ((long) positions.length + slots.length + pages.length);
  }

  private int findSlot(ByteString element, long hash) {
    int mask = slots.length - 1;
    int slot = (int) (hash >>> Integer.SIZE) >>> Integer.numberOfLeadingZeros(mask);
    // Steps of 1, 2, 3 and so on visit every slot of a table whose length is a power of two.
    int tag = computeTag(hash);
    for (int step = 1; slots[slot] != 0; step++) {
      if ((slots[slot] & ~INDEX_MASK) == tag
          && getElement((slots[slot] & INDEX_MASK) - 1).equals(element)) {
        break;
      }
      slot = (slot + step) & mask;
    }
    return slot;
  }

  private static int computeTag(long hash) {
    return (int) hash & ~INDEX_MASK;
  }

  /**
   * {@link ByteString#hashCode} reads single bytes, which took most of the time of an insertion.
   */
  private static long hashElement(ByteString element) {
    ByteBuffer bytes = element.asReadOnlyByteBuffer();
    long hash = bytes.remaining();
    while (bytes.hasRemaining()) {
      hash ^= bytes.remaining() >= Long.BYTES ? bytes.getLong() : bytes.get();
      hash *= 0x9E3779B97F4A7C15L;
      hash ^= hash >>> Integer.SIZE;
    }
    return hash;
  }

  /** Returns the position of the copy. */
  private int copyElement(ByteString element) {
    if (element.size() > MAX_SHARED_BYTES) {
      return addPage(element.toByteArray()) << OFFSET_BITS | WHOLE_PAGE_OFFSET;
    }
    int byteCount = Short.BYTES + element.size();
    if (byteCount > freeBytes) {
      freeBytes = Math.clamp(pageBytes / 2, Math.max(byteCount, MIN_PAGE_BYTES), PAGE_BYTES);
      openPageIndex = addPage(new byte[freeBytes]);
    }
    byte[] page = pages[openPageIndex];
    int offset = page.length - freeBytes;
    page[offset] = (byte) (element.size() >>> Byte.SIZE);
    page[offset + 1] = (byte) element.size();
    element.copyTo(page, offset + Short.BYTES);
    freeBytes -= byteCount;
    return openPageIndex << OFFSET_BITS | offset;
  }

  private int addPage(byte[] page) {
    if (pageCount == pages.length) {
      pages = Arrays.copyOf(pages, 2 * pageCount);
    }
    pages[pageCount] = page;
    pageBytes += page.length;
    return pageCount++;
  }
}
