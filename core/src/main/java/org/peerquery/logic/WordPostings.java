package org.peerquery.logic;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;

/**
 * Writes and searches the sorted postings of a word index.
 *
 * <p>A <i>posting</i> has the key of a word in its high half, and the index of a text in its low
 * half. A key starts with a hash of the word's first 3 characters, and then one of its first 5. So
 * the sorted postings of a word or a prefix are adjacent.
 */
public final class WordPostings {
  private static final int SHORT_PREFIX_LENGTH = 3;
  private static final int SHORT_PREFIX_BITS = 15;
  private static final int LONG_PREFIX_LENGTH = 5;
  private static final int LONG_PREFIX_BITS = 7;
  private static final int WHOLE_WORD_BITS = 8;

  private WordPostings() {}

  /** Passes {@code consumer} the postings of {@code text}, and returns their number. */
  public static int addPostings(String text, int textIndex, LongConsumer consumer) {
    Set<String> words = new HashSet<>();
    Words.spellText(text).forEach(spelling -> words.addAll(Words.splitWords(spelling)));
    words.forEach(word -> consumer.accept(computeKey(word) << Integer.SIZE | textIndex));
    return words.size();
  }

  /** Returns whether the postings of {@code word} are adjacent. */
  public static boolean isIndexed(WordPattern.Word word) {
    boolean isIndexed = word.maxEditCount() == 0;
    for (String spelling : word.spellings()) {
      isIndexed &= !word.isPrefix() || spelling.length() >= SHORT_PREFIX_LENGTH;
    }
    return isIndexed;
  }

  /** Returns the index of at least each of {@code textCount} texts that has all {@code words}. */
  public static BitSet findTexts(long[] postings, int textCount, List<WordPattern.Word> words) {
    BitSet candidates = new BitSet(textCount);
    candidates.set(0, textCount);
    for (WordPattern.Word word : words) {
      if (isIndexed(word)) {
        BitSet found = new BitSet(textCount);
        for (String spelling : word.spellings()) {
          collectTexts(postings, spelling, word.isPrefix(), found);
        }
        candidates.and(found);
      }
    }
    return candidates;
  }

  private static void collectTexts(long[] postings, String word, boolean isPrefix, BitSet indexes) {
    int openBits =
        !isPrefix
            ? 0
            : WHOLE_WORD_BITS + (word.length() < LONG_PREFIX_LENGTH ? LONG_PREFIX_BITS : 0);
    int shift = openBits + Integer.SIZE;
    long knownBits = computeKey(word) >>> openBits;
    // No posting has the index -1, so the search returns the insertion point.
    for (int position = -1 - Arrays.binarySearch(postings, (knownBits << shift) - 1);
        position < postings.length && postings[position] >>> shift == knownBits;
        position++) {
      indexes.set((int) postings[position]);
    }
  }

  private static long computeKey(String word) {
    long prefixBits =
        hashPrefix(word, SHORT_PREFIX_LENGTH, SHORT_PREFIX_BITS) << LONG_PREFIX_BITS
            | hashPrefix(word, LONG_PREFIX_LENGTH, LONG_PREFIX_BITS);
    return prefixBits << WHOLE_WORD_BITS | hashPrefix(word, word.length(), WHOLE_WORD_BITS);
  }

  private static long hashPrefix(String word, int length, int bitCount) {
    long hash = bitCount;
    for (int index = 0; index < Math.min(length, word.length()); index++) {
      hash = (hash + word.charAt(index)) * 0x9E3779B97F4A7C15L;
    }
    return hash >>> (Long.SIZE - bitCount);
  }
}
