package org.peerquery.storage.summary;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.time.LocalDate;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Interval;
import org.peerquery.logic.LikePattern;
import org.peerquery.logic.Prefixes;
import org.peerquery.logic.TextPattern;
import org.peerquery.logic.WordPattern;
import org.peerquery.logic.Words;
import org.peerquery.model.Values;
import org.peerquery.wire.Messages;

/**
 * A Bloom filter of one column's values. For text it also holds each word and its prefixes of 3, 5
 * and 8 characters, case-folded, which decide most {@code LIKE} and {@code ILIKE} patterns whatever
 * the order of the words. The same entries of their {@linkplain Words spellings} decide {@code
 * MATCH}. All bits of an entry lie in one word, so a test touches one cache line. Immutable.
 */
final class BloomFilter {
  private static final int MAX_WORDS = 1 << 18;

  /** The unit of a {@link SummaryTransfer}. It is part of the protocol, as its hash is. */
  static final int BLOCK_WORDS = 256;

  /** Bit n is set if the prefixes of n characters are entries. */
  private static final long PREFIX_LENGTHS = 1 << 3 | 1 << 5 | 1 << 8;

  private static final int MAX_PREFIX_LENGTH = 8;
  private static final int RECENT_HASH_COUNT = 1 << 15;

  /** With four bits an entry, this gives about 0.1% false positives. */
  private static final int TARGET_ENTRIES_PER_WORD = 2;

  /** This gives about 5%. */
  private static final int MAX_ENTRIES_PER_WORD = 9;

  /** Collects the hashes of a filter, whose size follows from their number. Used once. */
  static final class Entries {
    private final IntStream.Builder hashes = IntStream.builder();
    private int entryCount;

    /** Most words recur, and would inflate {@code entryCount}. */
    private final int[] recentHashes = new int[RECENT_HASH_COUNT];

    /** Returns false once the largest filter would be too full to be of use. */
    boolean addValue(Object value) {
      addEntry(hashValue(value));
      if (value instanceof String text) {
        visitWords(text, true, true, this::addEntry);
        if (!isOwnSpelling(text)) {
          Words.spellText(text)
              .forEach(spelling -> visitWords(spelling, true, true, this::addEntry));
        }
      }
      return entryCount <= MAX_WORDS * MAX_ENTRIES_PER_WORD;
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

    BloomFilter createFilter() {
      int wordCount = 1;
      while (wordCount < MAX_WORDS && wordCount * TARGET_ENTRIES_PER_WORD < entryCount) {
        wordCount *= 2;
      }
      BloomFilter filter = new BloomFilter(new long[wordCount]);
      hashes.build().forEach(filter::addHash);
      return filter;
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

  private final long[] words;
  private volatile @Nullable List<Long> blockHashes;

  /** Takes ownership of {@code words}, which must not change after the first use. */
  BloomFilter(long[] words) {
    this.words = words;
  }

  static BloomFilter decodeFilter(ByteString bytes) {
    long[] words = new long[checkWordCount(bytes.size() / Long.BYTES)];
    bytes.asReadOnlyByteBuffer().asLongBuffer().get(words);
    return new BloomFilter(words);
  }

  static int checkWordCount(int wordCount) {
    if (wordCount < 1 || wordCount > MAX_WORDS || Integer.bitCount(wordCount) != 1) {
      throw Messages.createError("invalid value filter length of " + wordCount + " words");
    }
    return wordCount;
  }

  int getWordCount() {
    return words.length;
  }

  LongBuffer getBlock(int blockIndex) {
    return LongBuffer.wrap(words, blockIndex * BLOCK_WORDS, Math.min(BLOCK_WORDS, words.length))
        .asReadOnlyBuffer();
  }

  List<Long> getBlockHashes() {
    List<Long> hashes = blockHashes;
    if (hashes == null) {
      hashes =
          IntStream.range(0, Math.ceilDiv(words.length, BLOCK_WORDS))
              .mapToObj(blockIndex -> hashBlock(words, blockIndex))
              .toList();
      blockHashes = hashes;
    }
    return hashes;
  }

  static long hashBlock(long[] words, int blockIndex) {
    long hash = 1;
    int start = blockIndex * BLOCK_WORDS;
    for (int index = start; index < Math.min(start + BLOCK_WORDS, words.length); index++) {
      hash = mixHash(hash ^ words[index]) + 1;
    }
    return hash;
  }

  ByteString encodeFilter() {
    byte[] bytes = new byte[getByteCount()];
    ByteBuffer.wrap(bytes).asLongBuffer().put(words);
    return Messages.wrapBytes(bytes);
  }

  int getByteCount() {
    return words.length * Long.BYTES;
  }

  /** Returns true only if no value is in {@code domain}. */
  boolean excludesDomain(Domain domain) {
    List<TextPattern> patterns = domain.patterns();
    for (int index = 0; index < patterns.size(); index++) {
      List<String> literals =
          patterns.get(index) instanceof LikePattern like && !like.negated()
              ? like.listLiterals()
              : List.of();
      for (int literalIndex = 0; literalIndex < literals.size(); literalIndex++) {
        if (excludesLiteral(
            literals.get(literalIndex), literalIndex == 0, literalIndex == literals.size() - 1)) {
          return true;
        }
      }
    }
    return findNextInterval(domain, 0) < 0;
  }

  /**
   * Returns the index of the first interval from {@code startIndex} that may hold a value, or -1.
   */
  int findNextInterval(Domain domain, int startIndex) {
    List<Interval> intervals = domain.intervals();
    int[] hashes = PointHashes.findHashes(domain);
    for (int index = startIndex; index < intervals.size(); index++) {
      if (hashes != null ? mayContain(hashes[index]) : !excludesInterval(intervals.get(index))) {
        return index;
      }
    }
    return -1;
  }

  /** Returns true only if no value has {@code word}. */
  boolean excludesWord(WordPattern.Word word) {
    for (String spelling : word.spellings()) {
      if (!excludesLiteral(spelling, true, !word.isPrefix())) {
        return false;
      }
    }
    return true;
  }

  /** Returns true only if no value is in {@code interval}. */
  boolean excludesInterval(Interval interval) {
    Object value = interval.low();
    if (value != null && interval.isPoint()) {
      return !mayContain(hashValue(value));
    }
    String prefix = Prefixes.findPrefix(interval);
    if (prefix != null) {
      return excludesLiteral(prefix, true, false);
    }
    List<LocalDate> days = interval.listDays();
    return days != null && days.stream().noneMatch(day -> mayContain(hashValue(day)));
  }

  /** Returns whether a filter could exclude {@code domain}. */
  static boolean appliesTo(Domain domain) {
    Interval interval = domain.intervals().isEmpty() ? Interval.ALL : domain.intervals().getFirst();
    return domain.patterns().size() > (domain.findRequiredPeriod() == null ? 0 : 1)
        || interval.isPoint()
        || Prefixes.findPrefix(interval) != null
        || interval.listDays() != null;
  }

  private boolean excludesLiteral(String literal, boolean startsText, boolean endsText) {
    boolean[] isExcluded = {false};
    visitWords(literal, startsText, endsText, hash -> isExcluded[0] |= !mayContain(hash));
    return isExcluded[0];
  }

  /**
   * Visits the hashes of the words and word prefixes of every text that contains {@code literal}. A
   * word is a run of characters from {@code A} upwards, so numbers add no entries.
   */
  private static void visitWords(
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

  /** Another JVM tests the filter, so only hash codes that the JDK specifies are used. */
  static int hashValue(Object value) {
    return switch (value) {
      case String _, Long _ -> value.hashCode();
      case LocalDate date -> Long.hashCode(date.toEpochDay());
      default -> Values.formatValue(value).hashCode();
    };
  }

  private void addHash(int hash) {
    long mixed = mixHash(hash);
    int index = (int) mixed & (words.length - 1);
    words[index] |= selectBits(mixed);
  }

  private boolean mayContain(int hash) {
    long mixed = mixHash(hash);
    return (selectBits(mixed) & ~words[(int) mixed & (words.length - 1)]) == 0;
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
