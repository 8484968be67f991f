package org.peerquery.postgres.syntax;

/**
 * A token of PostgreSQL's SQL.
 *
 * @param value a word in lower case, the content of quotes, a parameter's number, or else the text
 * @param startIndex the index of its first character in the SQL text
 * @param endIndex the index after its last character
 */
public record Token(Kind kind, String value, int startIndex, int endIndex) {
  /** {@code END} stands for any position outside the statement. */
  public enum Kind {
    WORD,
    QUOTED_NAME,
    STRING,
    NUMBER,
    PARAMETER,
    SYMBOL,
    END
  }

  /** Returns the text of a word or symbol, and empty text for any other token. */
  public String getKeyword() {
    return kind == Kind.WORD || kind == Kind.SYMBOL ? value : "";
  }

  public boolean isName() {
    return kind == Kind.WORD || kind == Kind.QUOTED_NAME;
  }

  /** Returns the value between two {@code quote} characters, in standard SQL. */
  public String quoteValue(String quote) {
    return quote + value.replace(quote, quote + quote) + quote;
  }
}
