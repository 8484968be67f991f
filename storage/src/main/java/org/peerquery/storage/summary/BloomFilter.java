package org.peerquery.storage.summary;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.LikePattern;
import org.peerquery.logic.Words;
import org.peerquery.model.Values;
import org.peerquery.storage.bulk.DamagedFileException;
import org.peerquery.wire.Messages;

/**
 * A Bloom filter of one column's values. For text it also holds each word and its prefixes of 3, 5
 * and 8 characters, case-folded, which decide most {@code LIKE} and {@code ILIKE} patterns whatever
 * the order of the words. The same entries of their {@linkplain Words spellings} decide {@code
 * MATCH}. All bits of an entry lie in one word, so a test touches one cache line. Immutable.
 */
final class BloomFilter implements SummaryFilter {
  /** The limit on a filter that is built on the heap. It is also the previous release's. */
  private static final int MAX_WORDS = 1 << 18;

  /** Bit n is set if the prefixes of n characters are entries. */
  private static final long PREFIX_LENGTHS = 1 << 3 | 1 << 5 | 1 << 8;

  private static final int MAX_PREFIX_LENGTH = 8;
  private static final int RECENT_HASH_COUNT = 1 << 15;

  /** With four bits an entry, this gives about 0.1% false positives. */
  private static final int TARGET_ENTRIES_PER_WORD = 2;

  /** This gives about 5%. */
  private static final int MAX_ENTRIES_PER_WORD = 9;

  /** The shares of set bits that give about 0.5% false positives, and about 5%. */
  private static final double MAX_DENSITY = 0.2;

  private static final double MAX_DENSITY_AT_MAX_WORDS = 0.45;

  /** This gives at most about 1%, and keeps 4 million entries within 8 MiB. */
  private static final double MAX_LARGE_DENSITY = 0.25;

  /** Collects the hashes of a filter, whose size follows from their number. Used once. */
  static final class Entries {
    private final IntStream.Builder hashes = IntStream.builder();
    private int entryCount;

    /** Most words recur, and would inflate {@code entryCount}. */
    private final int[] recentHashes = new int[RECENT_HASH_COUNT];

    /** Returns false once the largest filter would be too full to be of use. */
    boolean addValue(Object value) {
      visitEntries(value, this::addEntry);
      return entryCount <= MAX_WORDS * MAX_ENTRIES_PER_WORD;
    }

    BloomFilter createFilter() {
      int wordCount = 1;
      while (wordCount < MAX_WORDS && wordCount * TARGET_ENTRIES_PER_WORD < entryCount) {
        wordCount *= 2;
      }
      ByteBuffer words = ByteBuffer.allocate(wordCount * Long.BYTES);
      hashes.build().forEach(hash -> addHash(words, hash));
      return new BloomFilter(new FilterWords(words));
    }

    boolean areContainedIn(BloomFilter filter) {
      return hashes.build().allMatch(hash -> filter.mayContain(mixHash(hash)));
    }

    private void addEntry(int hash) {
      int slot = (int) mixHash(hash) & (RECENT_HASH_COUNT - 1);
      if (hash == 0 || recentHashes[slot] != hash) {
        recentHashes[slot] = hash;
        hashes.add(hash);
        entryCount++;
      }
    }
  }

  private final FilterWords words;

  BloomFilter(FilterWords words) {
    if (Integer.bitCount(words.getWordCount()) != 1) {
      throw Messages.createError("a value filter has " + words.getWordCount() + " words");
    }
    this.words = words;
  }

  static BloomFilter decodeFilter(ByteString bytes) {
    return new BloomFilter(new FilterWords(ByteBuffer.wrap(bytes.toByteArray())));
  }

  /** Returns a copy that also has {@code values}, or null if a new filter would be much better. */
  @Nullable BloomFilter withValues(List<Object> values) {
    Entries entries = new Entries();
    values.forEach(entries::addValue);
    ByteBuffer copy = ByteBuffer.allocate(words.getByteCount()).put(words.getBytes()).flip();
    entries.hashes.build().forEach(hash -> addHash(copy, hash));
    double maxDensity = words.getWordCount() < MAX_WORDS ? MAX_DENSITY : MAX_DENSITY_AT_MAX_WORDS;
    return computeDensity(copy) <= maxDensity ? new BloomFilter(new FilterWords(copy)) : null;
  }

  /**
   * Halves the filter in {@code words} as long as it stays selective, and sets their limit. Returns
   * false if it is too full to be of use.
   */
  static boolean shrinkWords(ByteBuffer words) {
    double density = computeDensity(words);
    while (words.limit() > Long.BYTES
        && 1 - (1 - density) * (1 - density)
            <= (words.limit() > MAX_WORDS * Long.BYTES ? MAX_LARGE_DENSITY : MAX_DENSITY)) {
      int half = words.limit() / 2;
      for (int offset = 0; offset < half; offset += Long.BYTES) {
        words.putLong(offset, words.getLong(offset) | words.getLong(half + offset));
      }
      density = computeDensity(words.limit(half));
    }
    return density <= MAX_DENSITY_AT_MAX_WORDS;
  }

  private static double computeDensity(ByteBuffer words) {
    long bitCount = 0;
    for (int offset = 0; offset < words.limit(); offset += Long.BYTES) {
      bitCount += Long.bitCount(words.getLong(offset));
    }
    return bitCount / ((double) Byte.SIZE * words.limit());
  }

  @Override
  public FilterWords getWords() {
    return words;
  }

  ByteString encodeFilter() {
    return ByteString.copyFrom(words.getBytes());
  }

  boolean mayContainAll(int... hashes) {
    for (int hash : hashes) {
      if (!mayContain(mixHash(hash))) {
        return false;
      }
    }
    return true;
  }

  /** Returns the first index from {@code startIndex} whose hash may be an entry, or -1. */
  int findNextEntry(long[] mixedHashes, int startIndex) {
    for (int index = startIndex; index < mixedHashes.length; index++) {
      if (mayContain(mixedHashes[index])) {
        return index;
      }
    }
    return -1;
  }

  /** Visits the hash of each entry that {@code value} gives a filter. They can repeat. */
  static void visitEntries(Object value, IntConsumer visitor) {
    visitor.accept(hashValue(value));
    if (value instanceof String text) {
      visitWords(text, true, true, visitor);
      if (!isOwnSpelling(text)) {
        Words.spellText(text).forEach(spelling -> visitWords(spelling, true, true, visitor));
      }
    }
  }

  /** Returns whether the spelling of {@code text} would add no entry. */
  private static boolean isOwnSpelling(String text) {
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character > 'z' || (character > 'Z' && character < 'a')) {
        return false;
      }
    }
    return true;
  }

  /**
   * Visits the hashes of the words and word prefixes of every text that contains {@code literal}. A
   * word is a run of characters from {@code A} upwards, so numbers add no entries.
   */
  static void visitWords(
      String literal, boolean startsText, boolean endsText, IntConsumer visitor) {
    boolean isStartKnown = startsText;
    int length = 0;
    int hash = 1;
    for (int index = 0; index < literal.length(); ) {
      int codePoint = literal.codePointAt(index);
      index += Character.charCount(codePoint);
      if (codePoint < 'A') {
        if (length > 0) {
          visitor.accept(~hash);
        }
        isStartKnown = true;
        length = 0;
        hash = 1;
      } else if (isStartKnown) {
        hash = 131 * hash + LikePattern.foldCase(codePoint);
        if (++length <= MAX_PREFIX_LENGTH && (PREFIX_LENGTHS >> length & 1) != 0) {
          visitor.accept(hash);
        }
      }
    }
    if (endsText && length > 0) {
      visitor.accept(~hash);
    }
  }

  /** Another JVM tests the filter. */
  static int hashValue(Object value) {
    return Values.computePortableHash(value);
  }

  /** Returns the only entry that the {@code values} of several columns give a filter. */
  static int hashTuple(List<Object> values) {
    long hash = 0;
    for (Object value : values) {
      hash = mixHash(hash + hashValue(value));
    }
    return (int) hash;
  }

  static void addHash(ByteBuffer words, int hash) {
    long mixed = mixHash(hash);
    int offset = ((int) mixed * Long.BYTES) & (words.limit() - 1);
    words.putLong(offset, words.getLong(offset) | selectBits(mixed));
  }

  private boolean mayContain(long mixed) {
    try {
      return (selectBits(mixed) & ~words.getWord((int) mixed & (words.getWordCount() - 1))) == 0;
    } catch (DamagedFileException _) {
      return true;
    }
  }

  static long mixHash(long hash) {
    long product = hash * 0x9E3779B97F4A7C15L;
    product = (product ^ (product >>> 32)) * 0x9E3779B97F4A7C15L;
    return product ^ (product >>> 32);
  }

  private static long selectBits(long mixed) {
    return 1L << (mixed >>> 58)
        | 1L << (mixed >>> 52 & 63)
        | 1L << (mixed >>> 46 & 63)
        | 1L << (mixed >>> 40 & 63);
  }
}
