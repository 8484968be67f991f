package org.peerquery.logic;

import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.EvaluationMeter;

/**
 * Spells the words of a text for {@code MATCH}, word indexes and summaries: NFKD in lower case,
 * without marks, and with {@code ß} as {@code ss} and the like.
 *
 * <p>Each code point is spelled by itself, and alike in all its cases. So if a text contains a
 * literal under {@code LIKE} or {@code ILIKE}, its spelling contains the literal's.
 */
public final class Words {
  /** A new JDK has a newer Unicode version, under which a text can have other words. */
  public static final String VERSION = "2/" + Runtime.version().feature();

  public static final char SEPARATOR = ' ';

  private static final String REPLACED_LETTERS = "ßæœþøłđðıς";
  private static final List<String> REPLACEMENTS =
      List.of("ss", "ae", "oe", "th", "o", "l", "d", "d", "i", "σ");
  private static final int DIAERESIS = 0x0308;

  /** Library data encloses in these the words that do not count for sorting. */
  private static final String NON_SORTING_MARKS = "\u0098\u009c";

  private static final int CHARGE_INTERVAL = 1024;
  private static final int CACHE_SLOT_COUNT = 1 << 12;

  /** Entries are immutable, so a race only loses one. */
  private static final @Nullable CodePointSpelling[] CACHE =
      new CodePointSpelling[CACHE_SLOT_COUNT];

  /** Up to Latin Extended-A, the one character that is both its spellings, or 0. */
  private static final char[] LATIN_SPELLINGS = new char[0x180];

  static {
    for (int codePoint = 0; codePoint < LATIN_SPELLINGS.length; codePoint++) {
      CodePointSpelling spelling = spellCodePoint(codePoint);
      if (spelling.first.length() == 1 && spelling.first.equals(spelling.second)) {
        LATIN_SPELLINGS[codePoint] = spelling.first.charAt(0);
      }
    }
  }

  private record CodePointSpelling(int codePoint, String first, String second) {}

  private Words() {}

  /**
   * Returns the spelling of {@code text}, with {@link #SEPARATOR} for each character between its
   * words. If it has an umlaut, a second spelling of the same words follows, with {@code ae},
   * {@code oe} and {@code ue}.
   */
  public static List<String> spellText(String text) {
    String simple = text.length() <= CHARGE_INTERVAL ? spellLatinText(text) : null;
    if (simple != null) {
      return List.of(simple);
    }
    StringBuilder first = new StringBuilder(text.length());
    StringBuilder second = null;
    int chargedIndex = 0;
    for (int index = 0; index < text.length(); ) {
      if (index - chargedIndex >= CHARGE_INTERVAL) {
        chargedIndex = index;
        EvaluationMeter.chargeIfMetered(
            EvaluationMeter.STEPS_PER_CONVERSION * CHARGE_INTERVAL,
            first.capacity() + (second == null ? 0L : second.capacity()));
      }
      char latin = findLatinSpelling(text.charAt(index));
      if (latin != 0) {
        first.append(latin);
        if (second != null) {
          second.append(latin);
        }
        index++;
        continue;
      }
      CodePointSpelling spelling = findSpelling(text.codePointAt(index));
      index += Character.charCount(spelling.codePoint);
      if (second == null && spelling.second.length() > spelling.first.length()) {
        second = new StringBuilder(first.capacity() + 1).append(first);
      }
      first.append(spelling.first);
      if (second != null) {
        second.append(spelling.second);
      }
    }
    return second == null
        ? List.of(first.toString())
        : List.of(first.toString(), second.toString());
  }

  /** Returns null unless {@link #LATIN_SPELLINGS} has each character of {@code text}. */
  private static @Nullable String spellLatinText(String text) {
    char[] characters = text.toCharArray();
    for (int index = 0; index < characters.length; index++) {
      characters[index] = findLatinSpelling(characters[index]);
      if (characters[index] == 0) {
        return null;
      }
    }
    return new String(characters);
  }

  private static char findLatinSpelling(char character) {
    return character < LATIN_SPELLINGS.length ? LATIN_SPELLINGS[character] : 0;
  }

  /** Splits a result of {@link #spellText}. */
  public static List<String> splitWords(String spelling) {
    List<String> words = new ArrayList<>();
    for (int start = 0, end = 0; end <= spelling.length(); end++) {
      if (isBoundary(spelling, end)) {
        if (end > start) {
          words.add(spelling.substring(start, end));
        }
        start = end + 1;
      }
    }
    return words;
  }

  /** Returns the words of {@code text} in each of its one or two spellings. */
  public static List<List<String>> listWords(String text) {
    return spellText(text).stream().map(Words::splitWords).toList();
  }

  /** Returns whether {@code index} is outside all words of {@code spelling}. */
  public static boolean isBoundary(String spelling, int index) {
    return index < 0 || index >= spelling.length() || spelling.charAt(index) == SEPARATOR;
  }

  private static CodePointSpelling findSpelling(int codePoint) {
    int slot = codePoint & (CACHE_SLOT_COUNT - 1);
    CodePointSpelling spelling = CACHE[slot];
    if (spelling == null || spelling.codePoint != codePoint) {
      spelling = spellCodePoint(codePoint);
      CACHE[slot] = spelling;
    }
    return spelling;
  }

  private static CodePointSpelling spellCodePoint(int codePoint) {
    String decomposed =
        Normalizer.normalize(
            Character.toString(LikePattern.foldCase(codePoint)), Normalizer.Form.NFKD);
    StringBuilder first = new StringBuilder();
    StringBuilder second = new StringBuilder();
    int previous = 0;
    for (int part : decomposed.codePoints().map(Character::toLowerCase).toArray()) {
      String spelling = spellPart(part);
      first.append(spelling);
      second.append(part == DIAERESIS && "aou".indexOf(previous) >= 0 ? "e" : spelling);
      previous = part;
    }
    return new CodePointSpelling(codePoint, first.toString(), second.toString());
  }

  private static String spellPart(int codePoint) {
    return switch (Character.getType(codePoint)) {
      case Character.NON_SPACING_MARK, Character.COMBINING_SPACING_MARK, Character.ENCLOSING_MARK ->
          "";
      case Character.UPPERCASE_LETTER,
          Character.LOWERCASE_LETTER,
          Character.TITLECASE_LETTER,
          Character.OTHER_LETTER,
          Character.DECIMAL_DIGIT_NUMBER,
          Character.LETTER_NUMBER,
          Character.OTHER_NUMBER -> {
        int index = REPLACED_LETTERS.indexOf(codePoint);
        String spelling = index < 0 ? Character.toString(codePoint) : REPLACEMENTS.get(index);
        yield isWholeWord(codePoint) ? SEPARATOR + spelling + SEPARATOR : spelling;
      }
      default -> NON_SORTING_MARKS.indexOf(codePoint) >= 0 ? "" : String.valueOf(SEPARATOR);
    };
  }

  /** Kana and Han are written without spaces. */
  private static boolean isWholeWord(int codePoint) {
    return (codePoint >= 0x3040 && codePoint <= 0x30FF)
        || (codePoint >= 0x3400 && codePoint <= 0x9FFF)
        || (codePoint >= 0x20000 && codePoint <= 0x3FFFF);
  }
}
