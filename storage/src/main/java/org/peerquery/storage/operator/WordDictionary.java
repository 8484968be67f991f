package org.peerquery.storage.operator;

import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Domain;
import org.peerquery.logic.WordPattern;
import org.peerquery.logic.Words;
import org.peerquery.storage.scheduler.WorkBudget;

/**
 * The texts of one column: either the distinct ones, which are keys for the column's own index, or
 * that of each row with its row id. It finds those of a {@code MATCH}. Immutable.
 *
 * <p>A <i>posting</i> has the key of a word in its high half, and the index of a text in its low
 * half. A key starts with a hash of the word's first 3 characters, and then one of its first 5. So
 * the sorted postings of a word or a prefix are adjacent, and a search decodes only their texts.
 */
final class WordDictionary {
  private static final int SHORT_PREFIX_LENGTH = 3;
  private static final int SHORT_PREFIX_BITS = 15;
  private static final int LONG_PREFIX_LENGTH = 5;
  private static final int LONG_PREFIX_BITS = 7;
  private static final int WHOLE_WORD_BITS = 8;

  /** After a longer run of deleted texts, all later texts are spelled again. */
  private static final int MAX_SKIPPED_COUNT = 64;

  private final byte[] texts;

  /** The offset in {@code texts} of each text, and of the end of the last. */
  private final int[] offsets;

  private final long[] postings;
  private final long @Nullable [] rowIds;

  /** Used once. */
  static final class Builder {
    private final @Nullable WordDictionary previous;

    /** For each text of {@code previous}, 1 plus its new index, or 0. */
    private final int[] newIndexes;

    private final ByteArrayOutputStream texts = new ByteArrayOutputStream();
    private final IntStream.Builder offsets = IntStream.builder().add(0);
    private final LongStream.Builder newPostings = LongStream.builder();
    private final LongStream.@Nullable Builder rowIds;
    private int textCount;
    private int newPostingCount;
    private int previousIndex;

    /**
     * @param previous that of an earlier state. Its texts come in about the same order, and copying
     *     their postings takes a fraction of the time to spell them.
     */
    Builder(@Nullable WordDictionary previous, boolean hasRowIds) {
      this.previous = previous;
      this.newIndexes = new int[previous == null ? 0 : previous.getTextCount()];
      this.rowIds = hasRowIds ? LongStream.builder() : null;
    }

    void addText(String text, long rowId) {
      byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
      int knownIndex = previous == null ? -1 : previous.findText(bytes, previousIndex);
      if (knownIndex >= 0) {
        newIndexes[knownIndex] = textCount + 1;
        previousIndex = knownIndex + 1;
      } else {
        Set<String> words = new HashSet<>();
        Words.spellText(text).forEach(spelling -> words.addAll(Words.splitWords(spelling)));
        words.forEach(word -> newPostings.add(computeKey(word) << Integer.SIZE | textCount));
        newPostingCount += words.size();
      }
      texts.writeBytes(bytes);
      offsets.add(texts.size());
      if (rowIds != null) {
        rowIds.add(rowId);
      }
      textCount++;
    }

    /** Omits the postings that will be copied. */
    long getByteCount() {
      return countBytes(texts.size(), newPostingCount, textCount, rowIds != null);
    }

    WordDictionary buildDictionary() {
      return new WordDictionary(this);
    }

    private long[] sortPostings() {
      long[] earlier = previous == null ? new long[0] : previous.postings;
      long[] all = Arrays.copyOf(newPostings.build().toArray(), newPostingCount + earlier.length);
      int count = newPostingCount;
      for (long posting : earlier) {
        int newIndex = newIndexes[(int) posting] - 1;
        if (newIndex >= 0) {
          all[count++] = posting - (int) posting + newIndex;
        }
      }
      // The copied postings are one sorted run, which the sort only merges.
      Arrays.sort(all, 0, newPostingCount);
      Arrays.sort(all, 0, count);
      return count == all.length ? all : Arrays.copyOf(all, count);
    }
  }

  private WordDictionary(Builder builder) {
    texts = builder.texts.toByteArray();
    offsets = builder.offsets.build().toArray();
    postings = builder.sortPostings();
    rowIds = builder.rowIds == null ? null : builder.rowIds.build().toArray();
  }

  long getByteCount() {
    return countBytes(texts.length, postings.length, getTextCount(), rowIds != null);
  }

  boolean hasRowIds() {
    return rowIds != null;
  }

  /**
   * Returns the row id, or else the text, of each entry in {@code domain}. Returns null if there
   * are more than {@code maxCount}.
   */
  @Nullable List<Object> findKeys(Domain domain, int maxCount, WorkBudget budget) {
    BitSet candidates = new BitSet(getTextCount());
    candidates.set(0, getTextCount());
    for (WordPattern.Word word : domain.listRequiredWords()) {
      if (word.maxEditCount() == 0) {
        BitSet found = new BitSet(getTextCount());
        word.spellings().forEach(spelling -> collectTexts(spelling, word.isPrefix(), found));
        candidates.and(found);
      }
    }
    List<Object> matches = new ArrayList<>();
    for (int index = candidates.nextSetBit(0);
        index >= 0 && matches.size() <= maxCount;
        index = candidates.nextSetBit(index + 1)) {
      budget.chargeRows(1);
      String text =
          new String(
              texts, offsets[index], offsets[index + 1] - offsets[index], StandardCharsets.UTF_8);
      if (domain.contains(text)) {
        matches.add(rowIds == null ? text : (Object) rowIds[index]);
      }
    }
    return matches.size() > maxCount ? null : matches;
  }

  /** Sets in {@code indexes} at least each text that has {@code word}. */
  private void collectTexts(String word, boolean isPrefix, BitSet indexes) {
    if (isPrefix && word.length() < SHORT_PREFIX_LENGTH) {
      indexes.set(0, getTextCount());
      return;
    }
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

  private int getTextCount() {
    return offsets.length - 1;
  }

  /** Returns the index of {@code text} among the texts from {@code firstIndex} on, or -1. */
  private int findText(byte[] text, int firstIndex) {
    int endIndex = Math.min(getTextCount(), firstIndex + MAX_SKIPPED_COUNT);
    for (int index = firstIndex; index < endIndex; index++) {
      if (Arrays.equals(text, 0, text.length, texts, offsets[index], offsets[index + 1])) {
        return index;
      }
    }
    return -1;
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

  private static long countBytes(
      int textByteCount, int postingCount, int textCount, boolean hasRowIds) {
    return textByteCount
        + (long) Long.BYTES * postingCount
        + (long) textCount * (Integer.BYTES + (hasRowIds ? Long.BYTES : 0));
  }
}
