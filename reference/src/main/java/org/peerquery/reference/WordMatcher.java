package org.peerquery.reference;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.text.Normalizer;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** {@code MATCH}, written for clarity and independently of the version that the peers use. */
final class WordMatcher {
  private static final String LETTER = "[\\p{L}\\p{N}&&[^\\p{Lm}]]";
  private static final String UNSPACED =
      "\\x{3040}-\\x{30FF}\\x{3400}-\\x{9FFF}\\x{20000}-\\x{3FFFF}";

  /** Group 1 is a word with its marks, and group 2 the asterisk after it, if any. */
  private static final Pattern WORD =
      Pattern.compile(
          "([%1$s&&[%2$s]]\\p{M}*|[%1$s&&[^%2$s]][[%1$s&&[^%2$s]]\\p{M}]*)(\\*?)"
              .formatted(LETTER, UNSPACED));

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
          .build(WordMatcher::findWords);

  private record Word(List<String> spellings, boolean isPrefix) {}

  private WordMatcher() {}

  static boolean matchWords(String text, String pattern) {
    List<Word> actualWords = WORDS_BY_TEXT.get(text);
    List<Word> expectedWords = WORDS_BY_TEXT.get(pattern);
    return !expectedWords.isEmpty()
        && expectedWords.stream().allMatch(expected -> hasWord(actualWords, expected));
  }

  private static boolean hasWord(List<Word> actualWords, Word expectedWord) {
    for (Word actualWord : actualWords) {
      for (String actual : actualWord.spellings()) {
        for (String expected : expectedWord.spellings()) {
          if (expectedWord.isPrefix() ? actual.startsWith(expected) : actual.equals(expected)) {
            return true;
          }
        }
      }
    }
    return false;
  }

  private static List<Word> findWords(String text) {
    String normalized = Normalizer.normalize(text, Normalizer.Form.NFKD).toLowerCase(Locale.ROOT);
    return WORD.matcher(normalized.replaceAll("[\\x98\\x9C]", ""))
        .results()
        .map(match -> new Word(streamSpellings(match).toList(), !match.group(2).isEmpty()))
        .toList();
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
