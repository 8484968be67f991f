package org.peerquery.sql;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;

/** The reserved words of the SQL subset. */
public final class Keywords {
  private static final Set<String> SUBSET_WORDS =
      splitWords(
          "AND AS ASC BETWEEN BY CASE CROSS DESC DISTINCT ELSE END ESCAPE FALSE FROM ILIKE IN INNER INSERT INTO IS JOIN LEFT LIKE LIMIT NOT NULL OFFSET ON ONLY OR ORDER OUTER SELECT THEN TRUE UNION WHEN WHERE");

  /** These stay keywords so that they are refused, where an identifier would pass for an alias. */
  private static final Set<String> UNSUPPORTED_WORDS =
      splitWords(
          "ALL ANTI ANY ASOF COLLATE EXCEPT EXISTS FETCH FOR FULL HAVING INTERSECT ISNULL LATERAL MINUS NATURAL NOTNULL OVER RETURNING RIGHT SEMI STRAIGHT_JOIN TABLESAMPLE USING VALUES WITH");

  private static final Set<String> LITERAL_WORDS = splitWords("NULL TRUE FALSE");

  private Keywords() {}

  /** Returns whether {@code word} needs double quotes where it stands alone as a name. */
  public static boolean isReserved(String word) {
    String upperCaseWord = word.toUpperCase(Locale.ROOT);
    return SUBSET_WORDS.contains(upperCaseWord) || UNSUPPORTED_WORDS.contains(upperCaseWord);
  }

  /** Returns the keywords of the subset that differ from {@code word} by one edit, sorted. */
  static List<String> listSimilarKeywords(String word) {
    String upperCaseWord = word.toUpperCase(Locale.ROOT);
    return Stream.concat(SUBSET_WORDS.stream(), Stream.of("GROUP"))
        .filter(keyword -> differsByOneEdit(upperCaseWord, keyword))
        .sorted()
        .toList();
  }

  /** An edit inserts, deletes or replaces a character, or swaps two adjacent ones. */
  private static boolean differsByOneEdit(String left, String right) {
    int index = Arrays.mismatch(left.toCharArray(), right.toCharArray());
    if (index < 0 || index == Math.min(left.length(), right.length())) {
      return Math.abs(left.length() - right.length()) == 1;
    }
    String leftSuffix = left.substring(index + 1);
    String rightSuffix = right.substring(index + 1);
    return leftSuffix.equals(rightSuffix)
        || leftSuffix.equals(right.substring(index))
        || rightSuffix.equals(left.substring(index))
        || (leftSuffix.indexOf(right.charAt(index)) == 0
            && rightSuffix.equals(left.charAt(index) + leftSuffix.substring(1)));
  }

  static boolean isLiteral(String word) {
    return LITERAL_WORDS.contains(word.toUpperCase(Locale.ROOT));
  }

  static Set<String> splitWords(String words) {
    return Set.of(words.split(" ", -1));
  }
}
