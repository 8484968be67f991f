package org.peerquery.postgres.catalog;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Bounds the size to which SQLite expands a query while it prepares it, which nothing can
 * interrupt. It copies a selected expression for each use of its alias or its column number.
 */
final class QueryExpansion {
  private static final int MAX_EXPANDED_TOKEN_COUNT = 100_000;
  private static final Pattern TOKEN =
      Pattern.compile("(?:`[^`]*+`)++|(?:'[^']*+')++|[\\w$\\P{ASCII}]++|\\S");
  private static final Pattern QUOTE = Pattern.compile("[`']");
  private static final Set<String> CLAUSE_KEYWORDS =
      CatalogTranslator.splitWords("select from where group having order");

  /** Each copy of a literal takes its length again. */
  private static final int CHARACTERS_PER_TOKEN = 64;

  private QueryExpansion() {}

  /** Throws if {@code sql}, in SQLite's dialect, can expand beyond the limit. */
  static void checkExpansion(String sql) {
    var _ =
        measureGroup(
            TOKEN
                .matcher(sql.toLowerCase(Locale.ROOT))
                .results()
                .map(MatchResult::group)
                .collect(Collectors.toCollection(ArrayDeque::new)),
            Map.of(),
            0);
  }

  /**
   * Returns the expanded size of the tokens up to the closing parenthesis.
   *
   * @param outerSizes the size of each alias of the enclosing queries
   * @param outerNumberSize the size of the largest expression that a number can stand for
   */
  private static int measureGroup(
      Queue<String> tokens, Map<String, Integer> outerSizes, int outerNumberSize) {
    Map<String, Integer> aliasSizes = new HashMap<>(outerSizes);
    String clause = "";
    String previous = "";
    boolean startsTable = false;
    int totalSize = 0;
    int itemStartSize = 0;
    int maxItemSize = 0;
    while (!tokens.isEmpty()) {
      String token = tokens.remove();
      if (token.equals(")")) {
        break;
      }
      if (token.equals("window")) {
        throw SystemCatalog.createUnsupported("'window' is not available");
      }
      boolean startsClause = CLAUSE_KEYWORDS.contains(token) && !previous.equals("distinct");
      if (startsClause || token.equals(",")) {
        if (clause.equals("select")) {
          aliasSizes.merge(removeQuotes(previous), totalSize - itemStartSize, Math::max);
          maxItemSize = Math.max(maxItemSize, totalSize - itemStartSize);
        }
        itemStartSize = totalSize;
        clause = startsClause ? token : clause;
      }
      Map<String, Integer> visibleSizes = clause.equals("select") ? outerSizes : aliasSizes;
      int numberSize =
          switch (clause) {
            case "" -> outerNumberSize;
            case "group", "order" -> maxItemSize;
            default -> 0;
          };
      totalSize += 1 + token.length() / CHARACTERS_PER_TOKEN;
      if (token.equals("(")) {
        // A subquery in FROM cannot use the aliases of its parent, but a join's condition can.
        boolean isDerivedTable = startsTable && "select".equals(tokens.peek());
        totalSize += measureGroup(tokens, isDerivedTable ? outerSizes : visibleSizes, numberSize);
      } else if (token.charAt(0) >= '0' && token.charAt(0) <= '9') {
        totalSize += numberSize;
      } else if (!previous.equals(".")) {
        totalSize += visibleSizes.getOrDefault(removeQuotes(token), 0);
      }
      if (totalSize > MAX_EXPANDED_TOKEN_COUNT) {
        throw SystemCatalog.createLimitExceeded(
            MAX_EXPANDED_TOKEN_COUNT + " tokens after the expansion of aliases");
      }
      startsTable = token.equals("join") || (startsClause && token.equals("from"));
      previous = token;
    }
    return totalSize;
  }

  private static String removeQuotes(String token) {
    return QUOTE.matcher(token).replaceAll("");
  }
}
