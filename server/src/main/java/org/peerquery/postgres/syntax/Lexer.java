package org.peerquery.postgres.syntax;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.peerquery.postgres.protocol.SqlState;
import org.peerquery.sql.SqlLimits;

/**
 * Splits SQL text into statements by PostgreSQL's lexical rules, which the query parser does not
 * have: {@code $1}, {@code E'...'} and nested comments.
 */
public final class Lexer {
  private static final int MAX_PARAMETER_NUMBER = 65_535;
  private static final Pattern UNQUOTED_TOKEN =
      Pattern.compile(
          "(?<space>[\\s\\uFEFF]+|--[^\\r\\n]*)|(?<word>[\\p{L}_][\\p{L}\\p{M}\\p{N}_$]*)"
              + "|(?<number>(?:\\d+\\.?\\d*|\\.\\d+)(?:[eE][+-]?\\d+)?)|\\$(?<parameter>\\d{1,9})"
              + "|::|<>|[<>!]=|\\|\\||!?~~?\\*?|.",
          Pattern.DOTALL);

  private final String sql;
  private final Matcher matcher;
  private int index;

  private Lexer(String sql) {
    this.sql = sql;
    matcher = UNQUOTED_TOKEN.matcher(sql);
  }

  /** Returns the statements that are not empty. */
  public static List<TokenList> splitStatements(String sql) {
    if (sql.length() > SqlLimits.MAX_TEXT_LENGTH) {
      throw SqlState.LIMIT_EXCEEDED.createError(
          "the SQL text exceeds the limit of " + SqlLimits.MAX_TEXT_LENGTH + " characters");
    }
    Lexer lexer = new Lexer(sql);
    List<TokenList> statements = new ArrayList<>();
    while (lexer.index < sql.length()) {
      List<Token> tokens = lexer.readStatement();
      if (!tokens.isEmpty()) {
        statements.add(new TokenList(sql, tokens));
      }
    }
    return statements;
  }

  private List<Token> readStatement() {
    List<Token> tokens = new ArrayList<>();
    while (index < sql.length() && !skipText(";")) {
      Token token = readToken();
      if (token != null) {
        tokens.add(token);
      }
    }
    return tokens;
  }

  /** Returns null after white space or a comment. */
  private @Nullable Token readToken() {
    int startIndex = index;
    if (skipText("/*")) {
      skipComment();
      return null;
    }
    boolean hasEscapes = skipText("E'") || skipText("e'");
    if (hasEscapes || skipText("'")) {
      return createToken(Token.Kind.STRING, readQuoted("'", hasEscapes), startIndex);
    }
    if (skipText("\"")) {
      return createToken(Token.Kind.QUOTED_NAME, readQuoted("\"", false), startIndex);
    }
    var _ = matcher.region(index, sql.length()).lookingAt();
    index = matcher.end();
    if (matcher.start("space") >= 0) {
      return null;
    }
    if (matcher.start("word") >= 0) {
      return createToken(Token.Kind.WORD, matcher.group().toLowerCase(Locale.ROOT), startIndex);
    }
    if (matcher.start("parameter") >= 0) {
      int number = Integer.parseInt(matcher.group().substring(1));
      if (number < 1 || number > MAX_PARAMETER_NUMBER) {
        throw SqlState.SYNTAX_ERROR.createError(
            "there is no parameter $" + number + "; use $1 to $" + MAX_PARAMETER_NUMBER);
      }
      return createToken(Token.Kind.PARAMETER, Integer.toString(number), startIndex);
    }
    Token.Kind kind = matcher.start("number") >= 0 ? Token.Kind.NUMBER : Token.Kind.SYMBOL;
    return createToken(kind, matcher.group(), startIndex);
  }

  private Token createToken(Token.Kind kind, String value, int startIndex) {
    return new Token(kind, value, startIndex, index);
  }

  private void skipComment() {
    for (int depth = 1; depth > 0; ) {
      if (skipText("/*")) {
        depth++;
      } else if (skipText("*/")) {
        depth--;
      } else {
        readCharacter("*/");
      }
    }
  }

  private String readQuoted(String quote, boolean hasEscapes) {
    StringBuilder content = new StringBuilder();
    while (!skipText(quote) || sql.startsWith(quote, index)) {
      char character = readCharacter(quote);
      content.append(
          hasEscapes && character == '\\' ? decodeEscape(readCharacter(quote)) : character);
    }
    return content.toString();
  }

  private static char decodeEscape(char character) {
    if ("01234567xuU".indexOf(character) >= 0) {
      throw SqlState.FEATURE_NOT_SUPPORTED.createError(
          "E'...' takes no numeric escape; write the character itself, or pass a parameter");
    }
    int controlIndex = "bfnrt".indexOf(character);
    return controlIndex < 0 ? character : "\b\f\n\r\t".charAt(controlIndex);
  }

  private char readCharacter(String terminator) {
    if (index == sql.length()) {
      throw SqlState.SYNTAX_ERROR.createError(
          "the SQL text ends within a quote or comment; close it with " + terminator);
    }
    return sql.charAt(index++);
  }

  private boolean skipText(String text) {
    boolean isPresent = sql.startsWith(text, index);
    index += isPresent ? text.length() : 0;
    return isPresent;
  }
}
