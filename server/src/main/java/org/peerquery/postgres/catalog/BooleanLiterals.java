package org.peerquery.postgres.catalog;

import java.util.Set;
import org.peerquery.postgres.syntax.Token;
import org.peerquery.postgres.syntax.TokenList;

/**
 * Finds the text literals and parameters that PostgreSQL reads as booleans because they meet one.
 * SQLite would compare their text with 0 or 1.
 */
record BooleanLiterals(TokenList tokens, BooleanColumns booleans) {
  static final Set<String> COMPARISONS = CatalogTranslator.splitWords("= <> != < > <= >=");
  private static final Set<String> GROUP_STARTS = Set.of("(", "[", "case");
  private static final Set<String> GROUP_ENDS = Set.of(")", "]", "end");

  /** Returns whether the token at {@code index} is such a literal or parameter. */
  boolean needsCast(int index) {
    Token.Kind kind = tokens.getToken(index).kind();
    String previousKeyword = tokens.getKeyword(index - 1);
    String nextKeyword = tokens.getKeyword(index + 1);
    if ((kind != Token.Kind.STRING && kind != Token.Kind.PARAMETER)
        || !isDelimiter(index - 1)
        || nextKeyword.equals("::")
        || nextKeyword.equals("||")
        || OperandWriter.ARITHMETIC_OPERATORS.contains(nextKeyword)) {
      return false;
    }
    if (COMPARISONS.contains(previousKeyword)) {
      return isBooleanBefore(index - 1);
    }
    if (COMPARISONS.contains(nextKeyword)) {
      int endIndex = tokens.skipOperand(index + 2);
      return !tokens.hasKeywords(endIndex, "||")
          && booleans.isBooleanExpression(index + 2, endIndex);
    }
    if (tokens.hasKeywords(index - 2, "distinct", "from")) {
      return isBooleanBefore(index - (tokens.hasKeywords(index - 3, "not") ? 4 : 3));
    }
    return !BooleanColumns.OPERATORS.contains(nextKeyword) && isInBooleanGroup(index);
  }

  /** Returns whether {@code index} is a boolean entry of IN, COALESCE, NULLIF or CASE. */
  private boolean isInBooleanGroup(int index) {
    int startIndex = findGroupStart(index);
    return switch (tokens.getKeyword(index - 1)) {
      case "then", "else" ->
          tokens.hasKeywords(startIndex, "case")
              && booleans.isBooleanExpression(startIndex, tokens.skipGroupOrCase(startIndex));
      case "when" -> {
        int endIndex = tokens.skipOperand(startIndex + 1);
        yield tokens.hasKeywords(endIndex, "when")
            && booleans.isBooleanExpression(startIndex + 1, endIndex);
      }
      case "(", "," ->
          switch (tokens.getKeyword(startIndex - 1)) {
            case "in" ->
                !tokens.hasKeywords(startIndex + 1, "select")
                    && isBooleanBefore(
                        startIndex - (tokens.hasKeywords(startIndex - 2, "not") ? 2 : 1));
            case "coalesce", "nullif" ->
                booleans.isBooleanExpression(startIndex - 1, tokens.skipGroup(startIndex));
            default -> false;
          };
      default -> false;
    };
  }

  /** Returns whether the operand of the operator at {@code endIndex} is a boolean. */
  boolean isBooleanBefore(int endIndex) {
    int index = endIndex - 1;
    while (index >= 0 && !isDelimiter(index)) {
      index = (GROUP_ENDS.contains(tokens.getKeyword(index)) ? findGroupStart(index) : index) - 1;
    }
    return index + 1 < endIndex && booleans.isBooleanExpression(index + 1, endIndex);
  }

  /** Returns whether an operand of a comparison can start after the token at {@code index}. */
  private boolean isDelimiter(int index) {
    String keyword = tokens.getKeyword(index);
    return keyword.equals(",")
        || GROUP_STARTS.contains(keyword)
        || BooleanColumns.OPERATORS.contains(keyword)
        || (CatalogTranslator.KEYWORDS_BEFORE_PARENTHESIS.contains(keyword)
            && !keyword.equals("exists"));
  }

  /** Returns the start of the group that contains {@code memberIndex} or ends there, or -1. */
  private int findGroupStart(int memberIndex) {
    int index = memberIndex;
    for (int depth = 0; depth >= 0 && index >= 0; ) {
      String keyword = tokens.getKeyword(--index);
      depth += GROUP_ENDS.contains(keyword) ? 1 : GROUP_STARTS.contains(keyword) ? -1 : 0;
    }
    return index;
  }
}
