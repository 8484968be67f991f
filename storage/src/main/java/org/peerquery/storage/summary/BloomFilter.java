package org.peerquery.storage.summary;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Interval;
import org.peerquery.logic.LikePattern;
import org.peerquery.logic.Prefixes;
import org.peerquery.model.Values;
import org.peerquery.wire.Messages;

/**
 * A Bloom filter of one column's values. For text it also holds each value's first word and first
 * three characters, which decide most {@code LIKE} prefixes. All bits of an entry lie in one word,
 * so a test touches one cache line. Immutable.
 */
final class BloomFilter {
  private static final int MAX_WORDS = 1 << 18;
  private static final int SHORT_PREFIX_LENGTH = 3;

  /** With four bits an entry, this gives about 0.1% false positives. */
  private static final int TARGET_ENTRIES_PER_WORD = 2;

  /** This gives about 5%. */
  private static final int MAX_ENTRIES_PER_WORD = 9;

  /** Collects the hashes of a filter, whose size follows from their number. Used once. */
  static final class Entries {
    private final IntStream.Builder hashes = IntStream.builder();
    private int entryCount;

    // Values mostly arrive in index order, so equal prefixes are adjacent.
    private long lastWordHash = Long.MIN_VALUE;
    private long lastShortPrefixHash = Long.MIN_VALUE;

    /** Returns false once the largest filter would be too full to be of use. */
    boolean addValue(Object value) {
      addEntry(hashValue(value));
      if (value instanceof String text) {
        lastWordHash = addPrefix(text, findWordEnd(text), lastWordHash);
        lastShortPrefixHash =
            addPrefix(text, Math.min(text.length(), SHORT_PREFIX_LENGTH), lastShortPrefixHash);
      }
      return entryCount <= MAX_WORDS * MAX_ENTRIES_PER_WORD;
    }

    BloomFilter createFilter() {
      int wordCount = 1;
      while (wordCount < MAX_WORDS && wordCount * TARGET_ENTRIES_PER_WORD < entryCount) {
        wordCount *= 2;
      }
      BloomFilter filter = new BloomFilter(wordCount);
      hashes.build().forEach(filter::addHash);
      return filter;
    }

    private int addPrefix(String text, int length, long previousHash) {
      int hash = hashPrefix(text, length);
      if (hash != previousHash) {
        addEntry(hash);
      }
      return hash;
    }

    private void addEntry(int hash) {
      hashes.add(hash);
      entryCount++;
    }
  }

  private final long[] words;

  private BloomFilter(int wordCount) {
    this.words = new long[wordCount];
  }

  static BloomFilter decodeFilter(ByteString bytes) {
    int byteCount = bytes.size();
    if (byteCount < Long.BYTES
        || byteCount > MAX_WORDS * Long.BYTES
        || Integer.bitCount(byteCount) != 1) {
      throw Messages.createError("invalid value filter length " + byteCount);
    }
    BloomFilter filter = new BloomFilter(byteCount / Long.BYTES);
    bytes.asReadOnlyByteBuffer().asLongBuffer().get(filter.words);
    return filter;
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
    List<LikePattern> patterns = domain.patterns();
    for (int index = 0; index < patterns.size(); index++) {
      LikePattern pattern = patterns.get(index);
      if (!pattern.negated() && !pattern.ignoreCase() && excludesPrefix(pattern.getPrefix())) {
        return true;
      }
    }
    List<Interval> intervals = domain.intervals();
    for (int index = 0; index < intervals.size(); index++) {
      Interval interval = intervals.get(index);
      Object value = interval.low();
      String prefix = Prefixes.findPrefix(interval);
      if (prefix != null
          ? !excludesPrefix(prefix)
          : (value == null || !interval.isPoint() || mayContain(hashValue(value)))) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether a filter could exclude {@code domain}. */
  static boolean appliesTo(Domain domain) {
    return !domain.patterns().isEmpty()
        || (!domain.intervals().isEmpty()
            && (domain.intervals().get(0).isPoint()
                || Prefixes.findPrefix(domain.intervals().get(0)) != null));
  }

  private boolean excludesPrefix(String prefix) {
    int wordEnd = findWordEnd(prefix);
    return (wordEnd < prefix.length() && !mayContain(hashPrefix(prefix, wordEnd)))
        || (prefix.length() >= SHORT_PREFIX_LENGTH
            && !mayContain(hashPrefix(prefix, SHORT_PREFIX_LENGTH)));
  }

  /** A word ends at a blank or an ASCII punctuation mark below the digits. */
  private static int findWordEnd(String text) {
    int end = 0;
    while (end < text.length() && text.charAt(end) >= '0') {
      end++;
    }
    return end;
  }

  /** Another JVM tests the filter, so only hash codes that the JDK specifies are used. */
  private static int hashValue(Object value) {
    return value instanceof String || value instanceof Long
        ? value.hashCode()
        : Values.formatValue(value).hashCode();
  }

  private static int hashPrefix(String text, int length) {
    int hash = 1;
    for (int index = 0; index < length; index++) {
      hash = 131 * hash + text.charAt(index);
    }
    return hash;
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

  private static long mixHash(int hash) {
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
