package org.peerquery.record;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.peerquery.logic.Domain;
import org.peerquery.logic.EditDistance;
import org.peerquery.logic.LikePattern;
import org.peerquery.logic.Term;
import org.peerquery.logic.WordPattern;
import org.peerquery.logic.Words;

/**
 * The distinct spellings of the words of one term's texts in order, and the rows of each. It finds
 * words and prefixes by binary search, and near words and parts of words by a scan.
 */
final class Vocabulary implements RowIndex {
  /** Most words have a shorter part. */
  private static final int MIN_PART_LENGTH = 3;

  /** The rows of one word while they are collected. */
  private static final class RowList {
    char[] rows = new char[2];
    int size;

    void addRow(int row) {
      if (size == 0 || rows[size - 1] != row) {
        rows = size < rows.length ? rows : Arrays.copyOf(rows, 2 * size);
        rows[size++] = (char) row;
      }
    }
  }

  private final int rowCount;

  /** Each word, followed by {@link Words#SEPARATOR}. */
  private final String words;

  // By word, and for the end of the last, the start in `words` and in `rows`.
  private final int[] wordStarts;
  private final int[] rowStarts;

  /** {@link TableCopy#MAX_ROW_COUNT} lets a char hold a row's index. */
  private final char[] rows;

  /** By word, the result of {@link #hashLetters}. */
  private final int[] letterSets;

  Vocabulary(TableCopy table, Term term) {
    rowCount = table.getRowCount();
    Map<String, RowList> rowsByWord = new HashMap<>();
    for (int row = 0; row < rowCount; row++) {
      if (table.computeValue(term, row) instanceof String text) {
        for (String spelling : Words.spellText(text)) {
          for (String word : Words.splitWords(spelling)) {
            rowsByWord.computeIfAbsent(word, _ -> new RowList()).addRow(row);
          }
        }
      }
    }
    List<Map.Entry<String, RowList>> entries = new ArrayList<>(rowsByWord.entrySet());
    entries.sort(Map.Entry.comparingByKey());
    StringBuilder joined = new StringBuilder();
    wordStarts = new int[entries.size() + 1];
    rowStarts = new int[wordStarts.length];
    letterSets = new int[entries.size()];
    rows = new char[rowsByWord.values().stream().mapToInt(list -> list.size).sum()];
    for (int index = 0; index < entries.size(); index++) {
      String word = entries.get(index).getKey();
      RowList list = entries.get(index).getValue();
      wordStarts[index + 1] = joined.append(word).append(Words.SEPARATOR).length();
      rowStarts[index + 1] = rowStarts[index] + list.size;
      System.arraycopy(list.rows, 0, rows, rowStarts[index], list.size);
      letterSets[index] = hashLetters(word);
    }
    words = joined.toString();
  }

  /** Returns whether each value of {@code domain} has a word that a vocabulary can find. */
  static boolean servesDomain(Domain domain) {
    return !domain.listRequiredWords().isEmpty() || !listWordParts(domain).isEmpty();
  }

  @Override
  public BitSet findRows(Domain domain) {
    BitSet common = new BitSet(rowCount);
    common.set(0, rowCount);
    for (WordPattern.Word word : domain.listRequiredWords()) {
      common.and(findWordRows(word));
    }
    for (LikePattern.WordPart part : listWordParts(domain)) {
      common.and(part.startsWord() ? findWordRows(part.toWord()) : findPartRows(part.spelling()));
    }
    return common;
  }

  @Override
  public long getByteCount() {
    return Character.BYTES * ((long) words.length() + rows.length)
        + 3L * Integer.BYTES * wordStarts.length;
  }

  private static List<LikePattern.WordPart> listWordParts(Domain domain) {
    List<LikePattern.WordPart> parts = new ArrayList<>(0);
    domain.listRequiredLikes().forEach(like -> parts.addAll(like.listWordParts()));
    parts.removeIf(part -> !part.startsWord() && part.spelling().length() < MIN_PART_LENGTH);
    return parts;
  }

  private BitSet findWordRows(WordPattern.Word word) {
    BitSet found = new BitSet(rowCount);
    for (String spelling : word.spellings()) {
      if (word.maxEditCount() > 0) {
        collectNearWords(spelling, word.maxEditCount(), found);
        continue;
      }
      String start = word.isPrefix() ? spelling : spelling + Words.SEPARATOR;
      for (int index = countWordsBefore(spelling);
          index < letterSets.length && words.startsWith(start, wordStarts[index]);
          index++) {
        collectRows(index, found);
      }
    }
    return found;
  }

  private BitSet findPartRows(String part) {
    BitSet found = new BitSet(rowCount);
    for (int position = words.indexOf(part); position >= 0; ) {
      int match = Arrays.binarySearch(wordStarts, position);
      int index = match >= 0 ? match : -match - 2;
      collectRows(index, found);
      position = words.indexOf(part, wordStarts[index + 1]);
    }
    return found;
  }

  /** An edit adds at most one letter to a word's set, and removes at most one. */
  private void collectNearWords(String spelling, int maxEditCount, BitSet found) {
    int letters = hashLetters(spelling);
    for (int index = 0; index < letterSets.length; index++) {
      if (Integer.bitCount(letters & ~letterSets[index]) <= maxEditCount
          && Integer.bitCount(letterSets[index] & ~letters) <= maxEditCount
          && EditDistance.isWithinEdits(
              spelling,
              words.substring(wordStarts[index], wordStarts[index + 1] - 1),
              maxEditCount)) {
        collectRows(index, found);
      }
    }
  }

  private void collectRows(int wordIndex, BitSet found) {
    for (int position = rowStarts[wordIndex]; position < rowStarts[wordIndex + 1]; position++) {
      found.set(rows[position]);
    }
  }

  private int countWordsBefore(String word) {
    int low = 0;
    for (int high = letterSets.length; low < high; ) {
      int middle = (low + high) >>> 1;
      int start = wordStarts[middle];
      // The separator precedes each character of a word, so it ends the comparison.
      int length = 0;
      while (length < word.length() && words.charAt(start + length) == word.charAt(length)) {
        length++;
      }
      if (length < word.length() && words.charAt(start + length) < word.charAt(length)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Returns a bit for each code point, which several share. */
  private static int hashLetters(String word) {
    int letters = 0;
    for (int index = 0; index < word.length(); ) {
      int codePoint = word.codePointAt(index);
      letters |= 1 << (codePoint % Integer.SIZE);
      index += Character.charCount(codePoint);
    }
    return letters;
  }
}
