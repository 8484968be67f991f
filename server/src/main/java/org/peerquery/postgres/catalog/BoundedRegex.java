package org.peerquery.postgres.catalog;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A match can be stopped only when it reads a character of its text. This class bounds the work
 * between two reads, by overestimating the ways in which a pattern can match no character.
 */
final class BoundedRegex {
  private static final double MAX_STEPS_BETWEEN_READS = 1 << 26;

  /** Reads a character at each start of a search, and never matches. */
  private static final String READING_ALTERNATIVE = "(?s:.)(?!)|";

  /** Group 1 is a minimum count. Quoting and the flag x can hide one, so they count as infinite. */
  private static final Pattern OPERATOR =
      Pattern.compile("\\{(\\d+)[,}]|\\{\\d|\\\\Q|\\?<|\\(\\?(?!<)|[()|?*+]");

  private BoundedRegex() {}

  static Pattern compilePattern(String pattern, int textLength) {
    double stepCount = pattern.length();
    int alternativeCount = 1;
    for (Matcher operator = OPERATOR.matcher(pattern); operator.find(); ) {
      switch (operator.group()) {
        case "(", "(?", ")" -> alternativeCount = 1;
        case "|" -> stepCount += stepCount / alternativeCount++;
        case "?", "*", "+" -> stepCount *= 2;
        case "?<" -> stepCount *= textLength + 1;
        default ->
            stepCount *=
                operator.group(1) == null
                    ? Double.POSITIVE_INFINITY
                    : 2 + Double.parseDouble(operator.group(1));
      }
    }
    if (stepCount > MAX_STEPS_BETWEEN_READS) {
      throw new IllegalArgumentException(
          "the regular expression is too complex; use fewer quantifiers and groups of alternatives");
    }
    return Pattern.compile(READING_ALTERNATIVE + pattern);
  }
}
