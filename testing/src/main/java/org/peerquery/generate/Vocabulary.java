package org.peerquery.generate;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Synthetic names. Each function is injective on its stated range. */
final class Vocabulary {
  private static final String CONSONANTS = "bdfghjklmnprstvw";
  private static final String SURNAME_INITIALS = "BČDFGHKŁMNPRSŠTW";
  private static final int PLACE_COUNT = 300;
  private static final String VOWELS = "aeiouüöäéø";
  private static final List<String> TOWN_ENDINGS =
      List.of(
          "furt", "heim", "burg", "dorf", "bach", "feld", "stad", "berg", "horn", "wald", "rode",
          "itz", "lau", "beck", "hof", "tal");
  private static final List<String> SURNAME_ENDINGS =
      List.of("bach", "berg", "mann", "er", "dorf", "stein");

  static final int TOWN_COUNT = 16 * 5 * 16;
  static final int SURNAME_COUNT = 16 * 10 * 16 * 5 * 6 * 6;
  static final List<String> GIVEN_NAMES =
      List.of(
          "Anna",
          "August",
          "Bettina",
          "Carl",
          "Caroline",
          "Charlotte",
          "Christian",
          "Dorothea",
          "Elise",
          "Ernst",
          "Friedrich",
          "Georg",
          "Günther",
          "Henriette",
          "Jacob",
          "Johann",
          "Ludwig",
          "Luise",
          "Rahel",
          "René",
          "Sophie",
          "Therese",
          "Wilhelm");
  static final List<String> TOPICS =
      List.of(
          "a manuscript",
          "travel plans",
          "an inheritance",
          "the harvest",
          "a concert",
          "proof sheets",
          "a loan",
          "an illness",
          "the election",
          "a translation",
          "botanical samples",
          "a wedding");
  static final List<String> OCCUPATIONS =
      List.of(
          "Poet",
          "Botanist",
          "Publisher",
          "Composer",
          "Diplomat",
          "Physician",
          "Painter",
          "Merchant");
  static final List<String> INSTITUTION_TYPES =
      List.of("Stadtarchiv", "Universitätsbibliothek", "Museum");
  static final List<String> TITLE_OPENINGS =
      List.of("On ", "About ", "Concerning ", "Über ", "À propos ", "re: ", "News of ");

  private static final List<String> LANGUAGES = List.of("de", "fr", "en", "la", "it");
  private static final List<String> KINDS = List.of("letter", "postcard", "telegram", "draft");

  private Vocabulary() {}

  /** Returns a lower-case ASCII name for {@code number} in {@code [0, TOWN_COUNT)}. */
  static String formatTown(int number) {
    return ""
        + CONSONANTS.charAt(number % 16)
        + VOWELS.charAt(number / 16 % 5)
        + TOWN_ENDINGS.get(number / 80);
  }

  /** Returns a name for {@code number} in {@code [0, SURNAME_COUNT)}. None starts another. */
  static String formatSurname(int number) {
    return ""
        + SURNAME_INITIALS.charAt(number % 16)
        + VOWELS.charAt(number / 16 % 10)
        + CONSONANTS.charAt(number / 160 % 16)
        + VOWELS.charAt(number / 2560 % 5)
        + "lnrstk".charAt(number / 12_800 % 6)
        + SURNAME_ENDINGS.get(number / 76_800);
  }

  /**
   * Returns the numbers of all surnames that share a {@code MATCH} spelling with that of {@code
   * number}.
   */
  static List<Integer> listSimilarSurnames(int number) {
    List<Integer> numbers = new ArrayList<>();
    for (int initial : listSimilarLetters(SURNAME_INITIALS, number % 16)) {
      for (int vowel : listSimilarLetters(VOWELS, number / 16 % 10)) {
        numbers.add(number / 160 * 160 + vowel * 16 + initial);
      }
    }
    return numbers;
  }

  private static List<Integer> listSimilarLetters(String letters, int letterIndex) {
    String baseLetters = NameWords.removeMarks(letters);
    return IntStream.range(0, letters.length())
        .filter(index -> baseLetters.charAt(index) == baseLetters.charAt(letterIndex))
        .boxed()
        .toList();
  }

  /**
   * Returns a word of two or more letters for each {@code number}, longer for a larger one. It
   * starts with a vowel, and so with no result of {@link #formatSurname}.
   */
  static String formatRareWord(int number) {
    StringBuilder word = new StringBuilder();
    for (int rest = number; rest >= 0; rest = rest / 80 - 1) {
      word.append(VOWELS.charAt(rest % 5)).append(CONSONANTS.charAt(rest / 5 % 16));
    }
    return word.toString();
  }

  /** Returns a surname for each {@code number}. No query of the mix matches it. */
  static String formatRareSurname(int number) {
    return capitalizeWord(formatRareWord(number / SURNAME_ENDINGS.size()))
        + SURNAME_ENDINGS.get(number % SURNAME_ENDINGS.size());
  }

  static String formatPlace(long hash) {
    return capitalizeWord(formatTown((int) (hash % PLACE_COUNT) * 4 + 1));
  }

  /** Returns the canonical terms of {@link Field#KIND} or {@link Field#LANGUAGE}. */
  static List<String> listTerms(Field field) {
    return field == Field.KIND ? KINDS : LANGUAGES;
  }

  /** Returns the code lists that layouts choose from, each in the order of {@link #listTerms}. */
  static List<List<Object>> listCodeLists(Field field) {
    return field == Field.KIND
        ? List.of(
            List.copyOf(KINDS),
            List.of("B", "P", "T", "E"),
            List.of("ltr", "pcd", "tel", "dft"),
            List.of(1L, 2L, 3L, 4L),
            List.of(40L, 30L, 20L, 10L))
        : List.of(
            List.copyOf(LANGUAGES),
            List.copyOf(LANGUAGES),
            List.of("ger", "fre", "eng", "lat", "ita"),
            List.of(1L, 3L, 2L, 5L, 4L));
  }

  static String capitalizeWord(String word) {
    return Character.toUpperCase(word.charAt(0)) + word.substring(1);
  }
}
