package org.peerquery.storage.summary;

import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import org.peerquery.storage.bulk.DamagedFileException;

/**
 * The entries of a {@link BloomFilter}, each with the {@link DateSpan} of the records that have it.
 *
 * <p>It is a hash table with ordered linear probing. A used word has 32 bits of an entry's hash and
 * its span. The largest power of two of its words are the home slots, and the others take the
 * overflow. Immutable.
 */
final class DatedValues implements SummaryFilter {
  private static final long HASH_MASK = -1L << Integer.SIZE;

  /** Collects the entries outside the heap. Used by one thread. */
  static final class Builder implements AutoCloseable {
    private static final int MIN_HOME_COUNT = 64;
    private static final double MAX_LOAD = 0.85;

    @SuppressWarnings("MustBeClosedChecker") // close() does.
    private Arena arena = Arena.ofConfined();

    private ByteBuffer slots = allocateSlots(arena, MIN_HOME_COUNT);
    private int entryCount;
    private boolean isOverfull;

    void addEntry(int hash, int span) {
      long word = (BloomFilter.mixHash(hash) & HASH_MASK) | Integer.toUnsignedLong(span);
      while (!isOverfull && (entryCount > MAX_LOAD * countHomeSlots() || !insertWord(word))) {
        growSlots();
      }
    }

    boolean isOverfull() {
      return isOverfull;
    }

    /** Returns a view that is valid until this is closed. */
    ByteBuffer getWords() {
      int end = countHomeSlots() * Long.BYTES;
      while (slots.getLong(end) != 0) {
        end += Long.BYTES;
      }
      return slots.slice(0, end);
    }

    @Override
    public void close() {
      arena.close();
    }

    private static ByteBuffer allocateSlots(Arena arena, int homeCount) {
      return arena.allocate((homeCount + homeCount / 2L) * Long.BYTES).asByteBuffer();
    }

    private int countHomeSlots() {
      return Integer.highestOneBit(slots.limit() / Long.BYTES);
    }

    /** Returns false if that would use the last slot, which ends each probe. */
    private boolean insertWord(long word) {
      long key = word >>> Integer.SIZE;
      int offset = findHomeSlot(key, countHomeSlots()) * Long.BYTES;
      long found = slots.getLong(offset);
      while (found != 0 && found >>> Integer.SIZE < key) {
        offset += Long.BYTES;
        found = slots.getLong(offset);
      }
      if (found != 0 && found >>> Integer.SIZE == key) {
        int span = DateSpan.uniteSpans((int) found, (int) word);
        slots.putLong(offset, (found & HASH_MASK) | Integer.toUnsignedLong(span));
        return true;
      }
      if (slots.getLong(slots.limit() - 2 * Long.BYTES) != 0) {
        return false;
      }
      for (long moved = word; moved != 0; offset += Long.BYTES) {
        long next = slots.getLong(offset);
        slots.putLong(offset, moved);
        moved = next;
      }
      entryCount++;
      return true;
    }

    @SuppressWarnings("MustBeClosedChecker") // close() does.
    private void growSlots() {
      int homeCount = 2 * countHomeSlots();
      isOverfull = homeCount >= FilterWords.MAX_WORD_COUNT;
      if (!isOverfull) {
        ByteBuffer previous = slots;
        try (Arena _ = arena) {
          arena = Arena.ofConfined();
          slots = allocateSlots(arena, homeCount);
          entryCount = 0;
          for (int offset = 0; offset < previous.limit(); offset += Long.BYTES) {
            isOverfull |= previous.getLong(offset) != 0 && !insertWord(previous.getLong(offset));
          }
        }
      }
    }
  }

  private final FilterWords words;

  DatedValues(FilterWords words) {
    this.words = words;
  }

  @Override
  public FilterWords getWords() {
    return words;
  }

  /** Returns {@link DateSpan#EMPTY} if the entry with {@code mixedHash} is absent. */
  int findSpan(long mixedHash) {
    try {
      return readSpan(mixedHash);
    } catch (DamagedFileException _) {
      return DateSpan.ALL;
    }
  }

  private int readSpan(long mixedHash) {
    long key = mixedHash >>> Integer.SIZE;
    int wordCount = words.getWordCount();
    for (int slot = findHomeSlot(key, Integer.highestOneBit(wordCount)); slot < wordCount; slot++) {
      long word = words.getWord(slot);
      if (word == 0 || word >>> Integer.SIZE > key) {
        break;
      }
      if (word >>> Integer.SIZE == key) {
        return (int) word;
      }
    }
    return DateSpan.EMPTY;
  }

  /** Returns a span that has the date of each record with all entries of {@code hashes}. */
  int findCommonSpan(int[] hashes) {
    int span = DateSpan.ALL;
    for (int index = 0; index < hashes.length && span != DateSpan.EMPTY; index++) {
      span = DateSpan.intersectSpans(span, findSpan(BloomFilter.mixHash(hashes[index])));
    }
    return span;
  }

  private static int findHomeSlot(long key, int homeCount) {
    return (int) ((key * homeCount) >>> Integer.SIZE);
  }
}
