package org.peerquery.storage.summary;

import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.peerquery.logic.WordPattern;
import org.peerquery.logic.Words;
import org.peerquery.model.Values;

/**
 * The entries of a {@link BloomFilter} of the pairs of words that occur in one row. A filter of
 * single words cannot tell Anna Forster from an Anna and a Forster.
 */
final class WordPairs {
  /** A longer row pairs each word only with {@link #ANY_WORD}, so its entries grow linearly. */
  private static final int MAX_WORD_COUNT = 16;

  private static final int ANY_WORD = 0;

  private WordPairs() {}

  static void visitEntries(List<Object> cells, IntConsumer visitor) {
    IntStream.Builder hashes = IntStream.builder();
    for (Object cell : cells) {
      for (List<String> spellings : Words.listWords(Values.formatValue(cell))) {
        spellings.forEach(spelling -> hashes.add(spelling.hashCode()));
      }
    }
    int[] words = hashes.build().distinct().toArray();
    for (int index = 0; index < words.length; index++) {
      if (words.length > MAX_WORD_COUNT) {
        visitor.accept(hashPair(words[index], ANY_WORD));
      } else {
        for (int other = 0; other < index; other++) {
          visitor.accept(hashPair(words[index], words[other]));
        }
      }
    }
  }

  /** Returns true only if no row of {@code filter} has all {@code words}, which are whole words. */
  static boolean excludesWords(BloomFilter filter, List<WordPattern.Word> words) {
    for (int index = 1; index < words.size(); index++) {
      if (!mayHavePair(filter, words.get(index - 1), words.get(index))) {
        return true;
      }
    }
    return false;
  }

  private static boolean mayHavePair(
      BloomFilter filter, WordPattern.Word left, WordPattern.Word right) {
    for (String leftSpelling : left.spellings()) {
      for (String rightSpelling : right.spellings()) {
        int first = leftSpelling.hashCode();
        int second = rightSpelling.hashCode();
        if (first == second
            || filter.mayContainAll(hashPair(first, second))
            || filter.mayContainAll(hashPair(first, ANY_WORD), hashPair(second, ANY_WORD))) {
          return true;
        }
      }
    }
    return false;
  }

  private static int hashPair(int first, int second) {
    return (int)
        BloomFilter.mixHash(
            (long) Math.min(first, second) << Integer.SIZE
                | Integer.toUnsignedLong(Math.max(first, second)));
  }
}
