package org.peerquery.logic;

import java.util.ArrayList;
import java.util.List;
import org.peerquery.model.EvaluationMeter;

/**
 * A {@code LIKE} or {@code ILIKE} test, or its negation.
 *
 * @param pattern text with the wildcards {@code %} and {@code _}, escaped by a backslash
 */
public record LikePattern(String pattern, boolean ignoreCase, boolean negated)
    implements TextPattern {
  /** The first spelling of a word of a literal. In a text, a wildcard can continue that word. */
  public record WordPart(String spelling, boolean startsWord, boolean endsWord) {
    /** Requires {@code startsWord}. */
    public WordPattern.Word toWord() {
      return new WordPattern.Word(List.of(spelling), /* isPrefix= */ !endsWord);
    }
  }

  /** Matches in O(pattern length x text length) by backtracking only to the last {@code %}. */
  @Override
  public boolean matches(String text) {
    EvaluationMeter meter = EvaluationMeter.getCurrent();
    meter.chargeSteps((long) text.length() + pattern.length());
    int unchargedSteps = 0;
    int patternIndex = 0;
    int textIndex = 0;
    int retryPatternIndex = -1;
    int retryTextIndex = 0;
    while (textIndex < text.length()) {
      if (patternIndex < pattern.length()) {
        int token = pattern.codePointAt(patternIndex);
        if (token == '%') {
          retryPatternIndex = ++patternIndex;
          retryTextIndex = textIndex;
          continue;
        }
        int literalIndex = skipEscape(patternIndex);
        int expected = pattern.codePointAt(literalIndex);
        int actual = text.codePointAt(textIndex);
        if (token == '_'
            || expected == actual
            || (ignoreCase && foldCase(expected) == foldCase(actual))) {
          patternIndex = literalIndex + Character.charCount(expected);
          textIndex += Character.charCount(actual);
          continue;
        }
      }
      if (retryPatternIndex < 0) {
        return negated;
      }
      unchargedSteps += textIndex - retryTextIndex;
      if (unchargedSteps >= EvaluationMeter.MIN_CHARGED_STEPS) {
        meter.chargeSteps(unchargedSteps);
        unchargedSteps = 0;
      }
      retryTextIndex = text.offsetByCodePoints(retryTextIndex, 1);
      textIndex = retryTextIndex;
      patternIndex = retryPatternIndex;
    }
    while (patternIndex < pattern.length() && pattern.charAt(patternIndex) == '%') {
      patternIndex++;
    }
    return (patternIndex == pattern.length()) != negated;
  }

  /** Returns the literal text before the first wildcard. */
  public String getPrefix() {
    return listLiterals().getFirst();
  }

  /** Returns the texts before, between and after the wildcards, empty ones included. */
  public List<String> listLiterals() {
    List<String> literals = new ArrayList<>(2);
    StringBuilder literal = new StringBuilder();
    for (int index = 0; index < pattern.length(); index++) {
      if (pattern.charAt(index) == '%' || pattern.charAt(index) == '_') {
        literals.add(literal.toString());
        literal.setLength(0);
      } else {
        index = skipEscape(index);
        literal.append(pattern.charAt(index));
      }
    }
    literals.add(literal.toString());
    return literals;
  }

  /** Lists the parts of words that each matching text has. */
  public List<WordPart> listWordParts() {
    List<WordPart> parts = new ArrayList<>(2);
    List<String> literals = listLiterals();
    for (int literalIndex = 0; literalIndex < literals.size(); literalIndex++) {
      String spelling = Words.spellText(literals.get(literalIndex)).getFirst();
      List<String> words = Words.splitWords(spelling);
      for (int index = 0; index < words.size(); index++) {
        parts.add(
            new WordPart(
                words.get(index),
                literalIndex == 0 || index > 0 || Words.isBoundary(spelling, 0),
                literalIndex == literals.size() - 1
                    || index < words.size() - 1
                    || Words.isBoundary(spelling, spelling.length() - 1)));
      }
    }
    return parts;
  }

  /** Returns the pattern that only {@code text} matches. */
  static String escapeText(String text) {
    return text.replace("\\", "\\\\").replace("%", "\\%").replace("_", "\\_");
  }

  /** Returns one representative for all code points that simple Unicode case folding equates. */
  public static int foldCase(int codePoint) {
    return switch (codePoint) {
      // The dotted capital I and the dotless small i fold only in Turkic locales.
      case 0x130, 0x131 -> codePoint;
      // These fold to a code point that their case mappings do not reach.
      case 0x1FD3 -> 0x390;
      case 0x1FE3 -> 0x3B0;
      case 0xFB05 -> 0xFB06;
      default -> Character.toLowerCase(Character.toUpperCase(codePoint));
    };
  }

  private int skipEscape(int index) {
    return pattern.charAt(index) == '\\' && index + 1 < pattern.length() ? index + 1 : index;
  }
}
