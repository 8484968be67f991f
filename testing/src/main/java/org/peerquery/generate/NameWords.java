package org.peerquery.generate;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** {@code MATCH} for the alphabet of {@link Vocabulary}, independent of the product's code. */
final class NameWords {
  private static final String MARKED_LETTERS = "čłšäöüéø";
  private static final String BASE_LETTERS = "clsaoueo";

  private NameWords() {}

  /** Returns {@code text} in lower-case ASCII, with {@code ae}, {@code oe} and {@code ue}. */
  static String transliterateText(String text) {
    return removeMarks(
        text.toLowerCase(Locale.ROOT).replace("ä", "ae").replace("ö", "oe").replace("ü", "ue"));
  }

  /** Tests whether {@code name} has each word of {@code pattern}. */
  static boolean matchesName(String pattern, String name) {
    List<String> nameWords = listSpellings(name);
    return splitWords(pattern).stream()
        .allMatch(
            word -> listSpellings(word).stream().anyMatch(each -> containsWord(nameWords, each)));
  }

  private static boolean containsWord(List<String> words, String word) {
    return word.endsWith("*")
        ? words.stream().anyMatch(each -> each.startsWith(word.substring(0, word.length() - 1)))
        : words.contains(word);
  }

  private static List<String> listSpellings(String text) {
    return splitWords(removeMarks(text) + " " + transliterateText(text));
  }

  private static List<String> splitWords(String text) {
    return Arrays.asList(text.replace(",", "").split(" ", -1));
  }

  /** Returns {@code text} in lower-case ASCII, with one letter for each of its own. */
  static String removeMarks(String text) {
    char[] letters = text.toLowerCase(Locale.ROOT).toCharArray();
    for (int index = 0; index < letters.length; index++) {
      int markedIndex = MARKED_LETTERS.indexOf(letters[index]);
      letters[index] = markedIndex < 0 ? letters[index] : BASE_LETTERS.charAt(markedIndex);
    }
    return new String(letters);
  }
}
