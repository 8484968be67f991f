package org.peerquery.postgres.catalog;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.peerquery.postgres.syntax.TokenList;

/** Chooses the function that gives PostgreSQL's text of a value that SQLite holds as a number. */
record TextConversions(TokenList tokens, BooleanColumns booleans) {
  private static final Map<String, String> FUNCTIONS_BY_TYPE =
      Map.of(
          "regclass",
          CatalogFunctions.REGCLASS_TEXT_FUNCTION,
          "regtype",
          CatalogFunctions.REGTYPE_TEXT_FUNCTION);

  /**
   * Returns the function for the expression from {@code startIndex} to {@code endIndex}, or null if
   * it needs none.
   */
  @Nullable String findFunction(int startIndex, int endIndex) {
    return booleans.isBooleanExpression(startIndex, endIndex)
        ? CatalogFunctions.BOOLEAN_TEXT_FUNCTION
        : FUNCTIONS_BY_TYPE.get(findTypeName(startIndex, endIndex));
  }

  /** Returns the type that a final cast or a lookup function gives, or else empty text. */
  private String findTypeName(int startIndex, int endIndex) {
    if (tokens.hasKeywords(startIndex, "::")) {
      return tokens.getKeyword(startIndex + 1);
    }
    // The operand continues after `endIndex` if the cast to text follows it.
    if (tokens.skipOperand(startIndex) < endIndex) {
      return "";
    }
    if (tokens.hasKeywords(endIndex - 2, "::")) {
      return tokens.getKeyword(endIndex - 1);
    }
    return switch (tokens.getKeyword(startIndex)) {
      case "(" -> findTypeName(startIndex + 1, endIndex - 1);
      case "cast" -> tokens.getKeyword(endIndex - 2);
      case "to_regclass" -> "regclass";
      case "to_regtype" -> "regtype";
      default -> "";
    };
  }
}
