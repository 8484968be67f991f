package org.peerquery.generate;

import java.util.List;

/** Synthetic names. Each function is injective on its stated range. */
final class Vocabulary {
  private static final String CONSONANTS = "bdfghjklmnprstvw";
  private static final String VOWELS = "aeiouü";
  private static final List<String> TOWN_ENDINGS =
      List.of(
          "furt", "heim", "burg", "dorf", "bach", "feld", "stad", "berg", "horn", "wald", "rode",
          "itz", "lau", "beck", "hof", "tal");
  private static final List<String> SURNAME_ENDINGS =
      List.of("bach", "berg", "mann", "er", "dorf", "stein");

  static final int TOWN_COUNT = 16 * 5 * 16;
  static final int SURNAME_COUNT = 16 * 6 * 16 * 5 * 6 * 6;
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
  static final List<String> LANGUAGES =
      List.of("de", "de", "de", "de", "de", "fr", "fr", "en", "la", "it");

  /** The canonical kinds, in the order of every layout's code list. */
  static final List<String> KINDS = List.of("letter", "postcard", "telegram", "draft");

  private Vocabulary() {}

  /** Returns a lower-case ASCII name for {@code number} in {@code [0, TOWN_COUNT)}. */
  static String formatTown(int number) {
    return ""
        + CONSONANTS.charAt(number % 16)
        + VOWELS.charAt(number / 16 % 5)
        + TOWN_ENDINGS.get(number / 80);
  }

  /** Returns a name for {@code number} in {@code [0, SURNAME_COUNT)}. */
  static String formatSurname(int number) {
    return ""
        + Character.toUpperCase(CONSONANTS.charAt(number % 16))
        + VOWELS.charAt(number / 16 % 6)
        + CONSONANTS.charAt(number / 96 % 16)
        + VOWELS.charAt(number / 1536 % 5)
        + "lnrstk".charAt(number / 7680 % 6)
        + SURNAME_ENDINGS.get(number / 46_080);
  }

  static String capitalizeWord(String word) {
    return Character.toUpperCase(word.charAt(0)) + word.substring(1);
  }
}
