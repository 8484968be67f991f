package org.peerquery.reference;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.text.Normalizer;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** {@code MATCH}, written for clarity and independently of the version that the peers use. */
final class WordMatcher {
  private static final String LETTER = "[\\p{L}\\p{N}&&[^\\p{Lm}]]";
  private static final String UNSPACED =
      "\\x{3040}-\\x{30FF}\\x{3400}-\\x{9FFF}\\x{20000}-\\x{3FFFF}";

  /** Group 1 is a word with its marks. */
  private static final String WORD_GROUP =
      "([%1$s&&[%2$s]]\\p{M}*|[%1$s&&[^%2$s]][[%1$s&&[^%2$s]]\\p{M}]*)".formatted(LETTER, UNSPACED);

  private static final Pattern WORD = Pattern.compile(WORD_GROUP + "(\\*?)");
  private static final Pattern SEARCHED_WORD =
      Pattern.compile(WORD_GROUP + "(\\*|~[0-9](?![0-9])|~|)");

  private static final Map<String, String> REPLACEMENTS =
      Map.of(
          "ß", "ss", "æ", "ae", "œ", "oe", "þ", "th", "ø", "o", "ł", "l", "đ", "d", "ð", "d", "ı",
          "i", "ς", "σ");

  private static final int MAX_CACHED_CHARACTERS = 100_000;

  /** A join tests the same texts and the same pattern for each combination of rows. */
  private static final LoadingCache<String, List<Word>> WORDS_BY_TEXT =
      Caffeine.newBuilder()
          .maximumWeight(MAX_CACHED_CHARACTERS)
          .<String, List<Word>>weigher((text, _) -> text.length())
          .build(text -> findWords(text, WORD));

  record Word(List<String> spellings, boolean isPrefix, int maxEditCount) {}

  private WordMatcher() {}

  static boolean matchWords(String text, String pattern) {
    List<Word> expectedWords = WORDS_BY_TEXT.get(pattern);
    return !expectedWords.isEmpty()
        && expectedWords.stream().allMatch(expected -> hasPhrase(text, List.of(expected)));
  }

  /** Returns whether {@code text} has {@code expectedWords} one after another. */
  static boolean hasPhrase(String text, List<Word> expectedWords) {
    List<Word> actualWords = WORDS_BY_TEXT.get(text);
    return IntStream.rangeClosed(0, actualWords.size() - expectedWords.size())
        .anyMatch(
            start ->
                IntStream.range(0, expectedWords.size())
                    .allMatch(
                        index ->
                            isMatch(actualWords.get(start + index), expectedWords.get(index))));
  }

  static int countWords(String text) {
    return WORDS_BY_TEXT.get(text).size();
  }

  /** Lists the words of a part of the text of {@code SEARCH}, in which ~ is an operator. */
  static List<Word> listSearchedWords(String text) {
    return findWords(text, SEARCHED_WORD);
  }

  private static boolean isMatch(Word actualWord, Word expectedWord) {
    for (String actual : actualWord.spellings()) {
      for (String expected : expectedWord.spellings()) {
        if (actual.equals(expected)
            || (expectedWord.isPrefix() && actual.startsWith(expected))
            || (expectedWord.maxEditCount() > 0
                && countEdits(actual, expected) <= expectedWord.maxEditCount())) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns the optimal string alignment distance. */
  private static int countEdits(String leftText, String rightText) {
    int[] left = leftText.codePoints().toArray();
    int[] right = rightText.codePoints().toArray();
    int[][] counts = new int[left.length + 1][right.length + 1];
    for (int row = 0; row <= left.length; row++) {
      for (int column = 0; column <= right.length; column++) {
        int count = row + column;
        if (row > 0 && column > 0) {
          count = counts[row - 1][column - 1] + (left[row - 1] == right[column - 1] ? 0 : 1);
          count = Math.min(count, 1 + Math.min(counts[row - 1][column], counts[row][column - 1]));
        }
        if (row > 1
            && column > 1
            && left[row - 1] == right[column - 2]
            && left[row - 2] == right[column - 1]) {
          count = Math.min(count, counts[row - 2][column - 2] + 1);
        }
        counts[row][column] = count;
      }
    }
    return counts[left.length][right.length];
  }

  private static List<Word> findWords(String text, Pattern wordPattern) {
    String normalized = Normalizer.normalize(text, Normalizer.Form.NFKD).toLowerCase(Locale.ROOT);
    return wordPattern
        .matcher(normalized.replaceAll("[\\x98\\x9C]", ""))
        .results()
        .map(WordMatcher::createWord)
        .toList();
  }

  private static Word createWord(MatchResult match) {
    List<String> spellings = streamSpellings(match).toList();
    long length = spellings.getFirst().codePoints().count();
    int editCount =
        switch (match.group(2)) {
          case "", "*", "~0" -> 0;
          case "~1" -> 1;
          case "~" -> length < 9 ? 1 : 2;
          default -> 2;
        };
    return new Word(spellings, match.group(2).equals("*"), editCount);
  }

  private static Stream<String> streamSpellings(MatchResult word) {
    return Stream.of(word.group(1), word.group(1).replaceAll("(?<=[aou])\\x{308}", "e"))
        .map(WordMatcher::spellWord);
  }

  private static String spellWord(String word) {
    String spelling = word.replaceAll("\\p{M}", "");
    for (Map.Entry<String, String> replacement : REPLACEMENTS.entrySet()) {
      spelling = spelling.replace(replacement.getKey(), replacement.getValue());
    }
    return spelling;
  }
}
