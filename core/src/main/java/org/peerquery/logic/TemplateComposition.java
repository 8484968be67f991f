package org.peerquery.logic;

import java.text.Normalizer;
import java.util.List;
import org.peerquery.model.TextNormalizer;

/**
 * Tells where NFC can merge a literal of a template with an adjacent part, as it merges {@code u}
 * with a part that starts with U+0308. The filled template then lacks that literal.
 */
public final class TemplateComposition {
  /** No code point below this one combines with the text before it. */
  private static final char FIRST_MARK = '\u0300';

  /** A symbol that composes at all does so with one of these marks. */
  private static final List<String> SYMBOL_MARKS = List.of("\u0301", "\u0338");

  private static final char LAST_ASCII = 0x7F;

  /** These compose with U+0338, and no other ASCII symbol composes. */
  private static final String COMPOSING_ASCII_SYMBOLS = "<=>";

  private TemplateComposition() {}

  /** Returns false only if no text changes the end of {@code literal} when it is appended. */
  public static boolean canComposeAtEnd(String literal) {
    if (literal.isEmpty()) {
      return false;
    }
    int last = literal.codePointBefore(literal.length());
    if (last <= LAST_ASCII) {
      return Character.isLetter(last) || COMPOSING_ASCII_SYMBOLS.indexOf(last) >= 0;
    }
    return Character.isLetter(last)
        || isCombining(last)
        || SYMBOL_MARKS.stream()
            .anyMatch(
                mark ->
                    !Normalizer.isNormalized(Character.toString(last) + mark, Normalizer.Form.NFC));
  }

  /** Returns false only if {@code text} changes no text that it is appended to. */
  public static boolean canComposeAtStart(String text) {
    return !text.isEmpty() && text.charAt(0) >= FIRST_MARK && isCombining(text.codePointAt(0));
  }

  /** Returns false only if the template of {@code segments} keeps its literals for all parts. */
  public static boolean canCompose(List<String> segments) {
    for (int index = 1; index < segments.size(); index++) {
      if (canComposeAtStart(segments.get(index)) || canComposeAtEnd(segments.get(index - 1))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns false only if each result of the template that begins with {@code start} has its
   * literals unchanged. A template with several placeholders has no other results.
   */
  public static boolean canBeComposed(List<String> segments, String start, boolean ignoreCase) {
    if (segments.size() != 2) {
      return false;
    }
    if (canComposeAtStart(segments.getLast())) {
      return true;
    }
    String prefix = segments.getFirst();
    if (start.regionMatches(ignoreCase, 0, prefix, 0, Math.min(start.length(), prefix.length()))
        || !canComposeAtEnd(prefix)) {
      return false;
    }
    String base = TextNormalizer.normalizeText(prefix, Normalizer.Form.NFD);
    int length = base.length();
    while (length > 0 && isCombining(base.codePointBefore(length))) {
      length = base.offsetByCodePoints(length, -1);
    }
    return TextNormalizer.normalizeText(start, Normalizer.Form.NFD)
        .regionMatches(ignoreCase, 0, base, 0, length);
  }

  /** The vowels and final consonants of Hangul are letters, but compose like marks. */
  private static boolean isCombining(int codePoint) {
    int type = Character.getType(codePoint);
    return type == Character.NON_SPACING_MARK
        || type == Character.COMBINING_SPACING_MARK
        || (codePoint >= 0x1161 && codePoint <= 0x11C2);
  }
}
