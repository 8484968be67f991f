package org.peerquery.postgres.catalog;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.peerquery.postgres.protocol.PostgresException;
import org.peerquery.postgres.protocol.SqlState;
import org.peerquery.postgres.syntax.Token;
import org.peerquery.postgres.syntax.TokenList;

/** A position in a query on the system catalogs, and the limits of its translation. */
final class TokenCursor {
  private static final int MAX_DEPTH = 64;
  private static final int MAX_EXPANDED_TOKEN_COUNT = 100_000;

  /** Each copy of a literal takes its length again. */
  private static final int CHARACTERS_PER_TOKEN = 64;

  final TokenList tokens;
  int index;
  private int depth;
  private int expandedTokenCount;

  TokenCursor(TokenList tokens) {
    this.tokens = tokens;
  }

  String getKeyword() {
    return tokens.getKeyword(index);
  }

  Token getToken() {
    return tokens.getToken(index);
  }

  boolean hasKeywords(String... keywords) {
    return tokens.hasKeywords(index, keywords);
  }

  Token readToken() {
    Token token = tokens.getToken(index++);
    addExpansion(1 + token.value().length() / CHARACTERS_PER_TOKEN);
    return token;
  }

  /** Moves past {@code keywords} if they are next, and returns whether they were. */
  boolean skipKeywords(String... keywords) {
    boolean isPresent = hasKeywords(keywords);
    if (isPresent) {
      index += keywords.length;
      addExpansion(keywords.length);
    }
    return isPresent;
  }

  void requireKeywords(String... keywords) {
    if (!skipKeywords(keywords)) {
      throw createSyntaxError();
    }
  }

  String readName() {
    if (!getToken().isName()) {
      throw createSyntaxError();
    }
    return readToken().value();
  }

  /** Reads one or more items that commas separate. */
  <T> List<T> readList(Supplier<T> itemReader) {
    List<T> items = new ArrayList<>();
    do {
      items.add(itemReader.get());
    } while (skipKeywords(","));
    return items;
  }

  <T> T readParenthesized(Supplier<T> reader) {
    requireKeywords("(");
    T result = reader.get();
    requireKeywords(")");
    return result;
  }

  <T> T readNested(Supplier<T> reader) {
    if (++depth > MAX_DEPTH) {
      throw SqlState.LIMIT_EXCEEDED.createError(
          "expressions and subqueries are nested more than " + MAX_DEPTH + " deep");
    }
    T result = reader.get();
    depth--;
    return result;
  }

  int getExpandedTokenCount() {
    return expandedTokenCount;
  }

  /**
   * Bounds the size to which SQLite expands a query while it prepares it, which nothing can
   * interrupt. It copies a selected expression for each use of its column number.
   */
  void addExpansion(int tokenCount) {
    expandedTokenCount += tokenCount;
    if (expandedTokenCount > MAX_EXPANDED_TOKEN_COUNT) {
      throw SystemCatalog.createLimitExceeded(
          MAX_EXPANDED_TOKEN_COUNT + " tokens after the expansion of aliases");
    }
  }

  PostgresException createSyntaxError() {
    return SystemCatalog.createUnsupported(
        "syntax error or unsupported SQL at "
            + (getToken().kind() == Token.Kind.END ? "the end" : getToken().quoteValue("'")));
  }
}
