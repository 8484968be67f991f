package org.peerquery.postgres.catalog;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import org.peerquery.postgres.syntax.TokenList;

/**
 * Finds the computed result columns that PostgreSQL types as boolean. SQLite gives them as the
 * integers 0 and 1.
 */
final class BooleanColumns {
  private static final Set<String> OPERATORS =
      CatalogTranslator.splitWords(
          """
          = < > <= >= <> != ~ !~ ~* !~* ~~ !~~
          and or not is isnull notnull in between like ilike""");
  private static final Set<String> LIST_TERMINATORS =
      CatalogTranslator.splitWords(
          "from where group having order limit offset union except intersect");
  private static final Set<String> CASE_KEYWORDS = Set.of("when", "then", "else", "end");

  /** The tokens of one entry of a list, without the comma. */
  private record Item(int startIndex, int endIndex) {}

  private final TokenList tokens;

  private BooleanColumns(TokenList tokens) {
    this.tokens = tokens;
  }

  /**
   * Returns their indexes in a result of {@code columnCount} columns. SQLite has accepted {@code
   * tokens}, which bounds their nesting.
   */
  static BitSet findColumns(TokenList tokens, int columnCount) {
    BooleanColumns finder = new BooleanColumns(tokens);
    List<Item> items = finder.listItems(1);
    int firstStar = items.size();
    int lastStar = -1;
    for (int index = 0; index < items.size(); index++) {
      if (tokens.hasKeywords(items.get(index).endIndex() - 1, "*")) {
        firstStar = Math.min(firstStar, index);
        lastStar = index;
      }
    }
    BitSet columns = new BitSet();
    for (int index = 0; index < items.size(); index++) {
      int column = index < firstStar ? index : index + columnCount - items.size();
      if ((index < firstStar || index > lastStar) && column >= 0) {
        columns.set(column, finder.isBoolean(items.get(index)));
      }
    }
    return columns;
  }

  /**
   * Returns whether the tokens from {@code startIndex} to {@code endIndex} are a boolean. The
   * translator has passed them, which bounds their nesting.
   */
  static boolean isBooleanExpression(TokenList tokens, int startIndex, int endIndex) {
    return new BooleanColumns(tokens).isBoolean(new Item(startIndex, endIndex));
  }

  /** Lists the entries of the select list or parenthesized list that starts at {@code index}. */
  private List<Item> listItems(int index) {
    List<Item> items = new ArrayList<>();
    int startIndex = tokens.hasKeywords(index, "distinct") ? index + 1 : index;
    for (int endIndex = startIndex; ; endIndex = tokens.skipGroupOrCase(endIndex)) {
      boolean isLast = endsList(endIndex);
      if (isLast || tokens.hasKeywords(endIndex, ",")) {
        items.add(new Item(startIndex, endIndex));
        startIndex = endIndex + 1;
      }
      if (isLast) {
        return items;
      }
    }
  }

  private boolean endsList(int index) {
    return index >= tokens.tokens().size()
        || tokens.hasKeywords(index, ")")
        || LIST_TERMINATORS.contains(getReservedWord(index));
  }

  /** Returns the keyword at {@code index}, or empty text if the token is a column or an alias. */
  private String getReservedWord(int index) {
    return tokens.hasKeywords(index - 1, ".") || tokens.hasKeywords(index - 1, "as")
        ? ""
        : tokens.getKeyword(index);
  }

  private boolean isBoolean(Item item) {
    int lastCastIndex = -1;
    boolean isConcatenation = false;
    for (int index = item.startIndex();
        index < item.endIndex();
        index = tokens.skipGroupOrCase(index)) {
      if (OPERATORS.contains(getReservedWord(index))) {
        return true;
      }
      isConcatenation |= tokens.hasKeywords(index, "||");
      lastCastIndex = tokens.hasKeywords(index, "::") ? index : lastCastIndex;
    }
    return !isConcatenation
        && (lastCastIndex >= 0
            ? isBooleanType(lastCastIndex + 1)
            : isBooleanOperand(item.startIndex()));
  }

  private boolean isBooleanOperand(int index) {
    String keyword = tokens.getKeyword(index);
    return switch (keyword) {
      case "true", "false", "exists" -> true;
      case "(" ->
          isBoolean(
              listItems(index + (tokens.hasKeywords(index + 1, "select") ? 2 : 1)).getFirst());
      case "cast" -> isBooleanType(tokens.skipGroup(index + 1) - 2);
      case "coalesce", "nullif" ->
          tokens.hasKeywords(index + 1, "(")
              && listItems(index + 2).stream().anyMatch(this::isBoolean);
      case "case" -> hasBooleanResult(index);
      default ->
          CatalogFunctions.PREDICATE_NAMES.contains(keyword) && tokens.hasKeywords(index + 1, "(");
    };
  }

  private boolean isBooleanType(int index) {
    return (tokens.hasKeywords(index, "bool") || tokens.hasKeywords(index, "boolean"))
        && !tokens.hasKeywords(index + 1, "[");
  }

  private boolean hasBooleanResult(int caseIndex) {
    int endIndex = tokens.skipGroupOrCase(caseIndex);
    int resultIndex = -1;
    for (int index = caseIndex + 1; index < endIndex; index = tokens.skipGroupOrCase(index)) {
      String keyword = tokens.getKeyword(index);
      if (CASE_KEYWORDS.contains(keyword)) {
        if (resultIndex >= 0 && isBoolean(new Item(resultIndex, index))) {
          return true;
        }
        resultIndex = keyword.equals("then") || keyword.equals("else") ? index + 1 : -1;
      }
    }
    return false;
  }
}
