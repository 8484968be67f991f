package org.peerquery.sql;

import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import org.peerquery.logic.EditDistance;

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

  /** Returns {@code name} as SQL, in double quotes if it needs them. */
  public static String quoteName(String name) {
    return name.matches("[a-z_][a-z0-9_]*") && !isReserved(name)
        ? name
        : '"' + name.replace("\"", "\"\"").replace('\r', ' ').replace('\n', ' ') + '"';
  }

  /** Returns the keywords of the subset that differ from {@code word} by one edit, sorted. */
  static List<String> listSimilarKeywords(String word) {
    String upperCaseWord = word.toUpperCase(Locale.ROOT);
    return Stream.concat(SUBSET_WORDS.stream(), Stream.of("GROUP"))
        .filter(keyword -> !keyword.equals(upperCaseWord))
        .filter(keyword -> EditDistance.isWithinEdits(upperCaseWord, keyword, 1))
        .sorted()
        .toList();
  }

  static boolean isLiteral(String word) {
    return LITERAL_WORDS.contains(word.toUpperCase(Locale.ROOT));
  }

  static Set<String> splitWords(String words) {
    return Set.of(words.split(" ", -1));
  }
}
