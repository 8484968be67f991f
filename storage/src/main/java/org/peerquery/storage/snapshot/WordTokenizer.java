package org.peerquery.storage.snapshot;

import java.nio.charset.StandardCharsets;
import java.text.Normalizer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.peerquery.logic.LikePattern;

/**
 * Splits text into the spellings of its words, as UTF-8: NFKD in lower case, without marks, and
 * with {@code ß} as {@code ss} and the like. Used by one thread.
 *
 * <p>Each code point is folded by itself, and alike in all its cases. So if a text contains a
 * literal under {@code LIKE} or {@code ILIKE}, its folded form contains the literal's.
 */
final class WordTokenizer {
  /** A new JDK has a newer Unicode version, under which a text can have other words. */
  static final String VERSION = "1/" + Runtime.version().feature();

  private static final byte SEPARATOR = ' ';
  private static final String REPLACED_LETTERS = "ßæœþøłđðıς";
  private static final List<String> REPLACEMENTS =
      List.of("ss", "ae", "oe", "th", "o", "l", "d", "d", "i", "σ");
  private static final String UMLAUTS = "äöüÄÖÜ";
  private static final byte[] FOLDED_ASCII = new byte[0x80];
  private static final int MAX_CACHED_CODE_POINTS = 1 << 14;

  static {
    for (int character = 0; character < FOLDED_ASCII.length; character++) {
      FOLDED_ASCII[character] =
          Character.isLetterOrDigit(character)
              ? (byte) Character.toLowerCase(character)
              : SEPARATOR;
    }
  }

  interface WordVisitor {
    /**
     * Receives a word in a buffer that the next one overwrites.
     *
     * @param isFirst whether no separator precedes the word
     * @param isLast whether no separator follows it
     */
    void visitWord(byte[] bytes, int length, boolean isFirst, boolean isLast);
  }

  private final Map<Integer, byte[]> foldedCodePoints = new HashMap<>();
  private byte[] word = new byte[64];
  private int length;
  private boolean isFirst;

  /**
   * With {@code usesSecondSpelling}, visits only the words with an umlaut, as {@code ae} and so on.
   * Returns whether {@code text} has an umlaut.
   */
  boolean visitWords(String text, boolean usesSecondSpelling, WordVisitor visitor) {
    length = 0;
    isFirst = true;
    boolean hasUmlaut = false;
    boolean isVisited = !usesSecondSpelling;
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character < FOLDED_ASCII.length) {
        isVisited = appendByte(FOLDED_ASCII[character], isVisited, usesSecondSpelling, visitor);
        continue;
      }
      int codePoint = text.codePointAt(index);
      index += Character.charCount(codePoint) - 1;
      if (foldedCodePoints.size() > MAX_CACHED_CODE_POINTS) {
        foldedCodePoints.clear();
      }
      for (byte folded :
          foldedCodePoints.computeIfAbsent(codePoint, WordTokenizer::foldCodePoint)) {
        isVisited = appendByte(folded, isVisited, usesSecondSpelling, visitor);
      }
      boolean isUmlaut = UMLAUTS.indexOf(codePoint) >= 0;
      hasUmlaut |= isUmlaut;
      if (usesSecondSpelling && isUmlaut) {
        isVisited = appendByte((byte) 'e', true, true, visitor);
      }
    }
    if (length > 0 && isVisited) {
      visitor.visitWord(word, length, isFirst, true);
    }
    return hasUmlaut;
  }

  /** Returns the value of {@code isVisited} for the next byte's word. */
  private boolean appendByte(
      byte folded, boolean isVisited, boolean usesSecondSpelling, WordVisitor visitor) {
    if (folded != SEPARATOR) {
      if (length == word.length) {
        word = Arrays.copyOf(word, 2 * length);
      }
      word[length++] = folded;
      return isVisited;
    }
    if (length > 0 && isVisited) {
      visitor.visitWord(word, length, isFirst, false);
    }
    length = 0;
    isFirst = false;
    return !usesSecondSpelling;
  }

  private static byte[] foldCodePoint(int codePoint) {
    String decomposed =
        Normalizer.normalize(
            Character.toString(LikePattern.foldCase(codePoint)), Normalizer.Form.NFKD);
    StringBuilder folded = new StringBuilder();
    decomposed.codePoints().map(Character::toLowerCase).forEach(part -> appendPart(part, folded));
    return folded.toString().getBytes(StandardCharsets.UTF_8);
  }

  private static void appendPart(int codePoint, StringBuilder folded) {
    switch (Character.getType(codePoint)) {
      case Character.NON_SPACING_MARK,
          Character.COMBINING_SPACING_MARK,
          Character.ENCLOSING_MARK -> {}
      case Character.UPPERCASE_LETTER,
          Character.LOWERCASE_LETTER,
          Character.TITLECASE_LETTER,
          Character.OTHER_LETTER,
          Character.DECIMAL_DIGIT_NUMBER,
          Character.LETTER_NUMBER,
          Character.OTHER_NUMBER -> {
        int index = REPLACED_LETTERS.indexOf(codePoint);
        String spelling = index < 0 ? Character.toString(codePoint) : REPLACEMENTS.get(index);
        folded.append(isWholeWord(codePoint) ? " " + spelling + " " : spelling);
      }
      default -> folded.append(' ');
    }
  }

  /** Kana and Han are written without spaces. */
  private static boolean isWholeWord(int codePoint) {
    return (codePoint >= 0x3040 && codePoint <= 0x30FF)
        || (codePoint >= 0x3400 && codePoint <= 0x9FFF)
        || (codePoint >= 0x20000 && codePoint <= 0x3FFFF);
  }
}
