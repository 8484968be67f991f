package org.peerquery.logic;

import java.util.List;
import java.util.function.IntPredicate;
import org.peerquery.model.ValueType;

/**
 * Reasons about a text of which only parts are known. Each unknown part is one symbol, a Unicode
 * noncharacter.
 *
 * <p>A template gives NULL unless it matches in exactly one way, and a match of its segments with
 * the known parts holds whatever the symbols stand for. So two such matches mean NULL, and one is
 * the only match that can give a value.
 */
public final class SymbolicText {
  public static final int SYMBOL_COUNT = 32;

  private static final char FIRST_SYMBOL = '\uFDD0';

  private SymbolicText() {}

  public static char getSymbol(int index) {
    return (char) (FIRST_SYMBOL + index);
  }

  /** Returns the index of the symbol {@code character}, or -1 if it is an ordinary character. */
  public static int getSymbolIndex(int character) {
    int index = character - FIRST_SYMBOL;
    return index >= 0 && index < SYMBOL_COUNT ? index : -1;
  }

  public static boolean hasSymbol(String text) {
    for (int position = 0; position < text.length(); position++) {
      if (getSymbolIndex(text.charAt(position)) >= 0) {
        return true;
      }
    }
    return false;
  }

  /** Returns false only if the spelling of no value of {@code type} contains {@code text}. */
  public static boolean canSpell(String text, ValueType type) {
    String alphabet = type == ValueType.BOOLEAN ? "truefals" : "0123456789-.";
    return type == ValueType.TEXT
        || text.chars()
            .allMatch(
                character -> alphabet.indexOf(character) >= 0 || getSymbolIndex(character) >= 0);
  }

  /** Returns whether the known parts of {@code text} match {@code segments} in several ways. */
  public static boolean isAmbiguous(List<String> segments, String text) {
    int position = segments.getFirst().length();
    for (String separator : segments.subList(1, segments.size() - 1)) {
      position = text.indexOf(separator, position);
      if (position < 0 || separator.isEmpty()) {
        return false;
      }
      position += separator.length();
    }
    return text.startsWith(segments.getFirst())
        && text.endsWith(segments.getLast())
        && position <= text.length() - segments.getLast().length()
        && Templates.parseText(segments, text) == null;
  }

  /**
   * Returns false only if no value of {@code text} contains {@code literal}.
   *
   * @param symbolCanContain whether the symbol with a given index can contain all of it
   */
  public static boolean canContain(String text, String literal, IntPredicate symbolCanContain) {
    if (text.contains(literal)) {
      return true;
    }
    for (int position = 0; position < text.length(); position++) {
      int index = getSymbolIndex(text.charAt(position));
      if (index >= 0
          && (symbolCanContain.test(index)
              || canSpanBoundary(text, position, literal)
              || canSpanBoundary(text, position + 1, literal))) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether {@code literal} can have characters on both sides of {@code boundary}. */
  private static boolean canSpanBoundary(String text, int boundary, String literal) {
    for (int length = 1; length < literal.length(); length++) {
      if (canRead(text, boundary - 1, literal, length - 1, -1)
          && canRead(text, boundary, literal, length, 1)) {
        return true;
      }
    }
    return false;
  }

  /** Compares characters from both positions on, in steps of {@code step}, up to a symbol. */
  private static boolean canRead(
      String text, int position, String literal, int literalPosition, int step) {
    for (;
        literalPosition >= 0 && literalPosition < literal.length();
        position += step, literalPosition += step) {
      if (position < 0 || position >= text.length()) {
        return false;
      }
      if (text.charAt(position) != literal.charAt(literalPosition)) {
        return getSymbolIndex(text.charAt(position)) >= 0;
      }
    }
    return true;
  }

  /**
   * Returns whether part {@code index} of a unique match can contain {@code literal}. If it
   * contained a separator beside it, the match could place that separator there too.
   */
  public static boolean canPartContain(List<String> segments, int index, String literal) {
    return !(index > 0 && literal.contains(segments.get(index)))
        && !(index + 2 < segments.size() && literal.contains(segments.get(index + 1)));
  }
}
