package org.peerquery.postgres.catalog;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.peerquery.postgres.syntax.Token;
import org.peerquery.postgres.syntax.TokenList;

/**
 * Finds the computed result columns that PostgreSQL types as boolean. SQLite gives them as the
 * integers 0 and 1.
 */
final class BooleanColumns {
  private static final int MAX_DEPTH = 64;
  static final Set<String> OPERATORS =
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

  /** An entry of a subquery's select list that has an alias. */
  private record Definition(Item item, boolean isBoolean) {}

  private final TokenList tokens;
  private final Map<String, Boolean> isBooleanByCatalogColumn;
  private final Map<String, List<Definition>> definitionsByAlias = new HashMap<>();
  private int depth;

  BooleanColumns(TokenList tokens, Map<String, Boolean> isBooleanByCatalogColumn) {
    this.tokens = tokens;
    this.isBooleanByCatalogColumn = isBooleanByCatalogColumn;
    // A subquery in FROM follows the select list that uses its aliases.
    for (int index = tokens.tokens().size() - 1; index > 0; index--) {
      if (tokens.hasKeywords(index - 1, "(", "select")) {
        listItems(index + 1).forEach(this::addDefinition);
      }
    }
  }

  private void addDefinition(Item item) {
    Token alias = tokens.getToken(item.endIndex() - 1);
    int previousIndex = item.endIndex() - 2;
    if (alias.isName()
        && previousIndex >= item.startIndex()
        && (tokens.hasKeywords(previousIndex, "as")
            || (endsOperand(previousIndex) && !alias.getKeyword().equals("end")))) {
      Definition definition = new Definition(item, isBoolean(item));
      definitionsByAlias.computeIfAbsent(alias.value(), _ -> new ArrayList<>()).add(definition);
    }
  }

  private boolean endsOperand(int index) {
    return tokens.hasKeywords(index, ")")
        || (tokens.getToken(index).kind() != Token.Kind.SYMBOL
            && !OPERATORS.contains(tokens.getKeyword(index)));
  }

  /** Returns their indexes in a result of {@code columnCount} columns. */
  BitSet findColumns(int columnCount) {
    List<Item> items = listItems(1);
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
        columns.set(column, isBoolean(items.get(index)));
      }
    }
    return columns;
  }

  /** Returns whether the tokens from {@code startIndex} to {@code endIndex} are a boolean. */
  boolean isBooleanExpression(int startIndex, int endIndex) {
    return isBoolean(new Item(startIndex, endIndex));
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
    boolean isBoolean = ++depth <= MAX_DEPTH && hasBooleanType(item);
    depth--;
    return isBoolean;
  }

  private boolean hasBooleanType(Item item) {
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
          tokens.hasKeywords(index + 1, "(")
              ? CatalogFunctions.PREDICATE_NAMES.contains(keyword)
              : isBooleanName(index);
    };
  }

  /**
   * Scopes are not resolved, so each catalog column and each alias with the name at {@code
   * startIndex} must be a boolean.
   */
  private boolean isBooleanName(int startIndex) {
    int nameIndex = startIndex;
    while (tokens.hasKeywords(nameIndex + 1, ".")) {
      nameIndex += 2;
    }
    Token name = tokens.getToken(nameIndex);
    Stream<Boolean> aliasFlags =
        definitionsByAlias.getOrDefault(name.value(), List.of()).stream()
            .filter(
                definition ->
                    startIndex < definition.item().startIndex()
                        || startIndex >= definition.item().endIndex())
            .map(Definition::isBoolean);
    return name.isName()
        && Stream.concat(aliasFlags, Stream.ofNullable(isBooleanByCatalogColumn.get(name.value())))
            .reduce(Boolean::logicalAnd)
            .orElse(false);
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
