package org.peerquery.reference;

import java.text.Normalizer;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiPredicate;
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

  private WordMatcher() {}

  static boolean matchWords(String text, String pattern) {
    List<String> actualSpellings =
        findWords(text).stream().flatMap(WordMatcher::streamSpellings).toList();
    List<MatchResult> words = findWords(pattern);
    return !words.isEmpty() && words.stream().allMatch(word -> hasWord(actualSpellings, word));
  }

  private static boolean hasWord(List<String> actualSpellings, MatchResult word) {
    BiPredicate<String, String> test =
        word.group(2).isEmpty() ? String::equals : String::startsWith;
    return streamSpellings(word)
        .anyMatch(
            expected -> actualSpellings.stream().anyMatch(actual -> test.test(actual, expected)));
  }

  private static List<MatchResult> findWords(String text) {
    String normalized = Normalizer.normalize(text, Normalizer.Form.NFKD).toLowerCase(Locale.ROOT);
    return WORD.matcher(normalized.replaceAll("[\\x98\\x9C]", "")).results().toList();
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
