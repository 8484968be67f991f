package org.peerquery.sql;

import static net.sf.jsqlparser.parser.CCJSqlParserConstants.EOF;
import static net.sf.jsqlparser.parser.CCJSqlParserConstants.ST_SEMICOLON;
import static org.peerquery.sql.SqlErrors.createInvalid;
import static org.peerquery.sql.SqlErrors.createLimitExceeded;
import static org.peerquery.sql.SqlErrors.quoteExcerpt;

import java.util.ArrayList;
import java.util.List;
import net.sf.jsqlparser.parser.CCJSqlParserTokenManager;
import net.sf.jsqlparser.parser.SimpleCharStream;
import net.sf.jsqlparser.parser.StringProvider;
import net.sf.jsqlparser.parser.Token;
import net.sf.jsqlparser.parser.TokenMgrException;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.PeerQueryException;

/** Splits SQL text into statements with JSqlParser's lexer, without its dialect extensions. */
final class SqlLexer {
  /**
   * Stands in for a backslash while lexing. JSqlParser guesses whether a backslash escapes the next
   * quote; in standard SQL it never does.
   */
  static final char BACKSLASH_MASK = '\0';

  /**
   * Stands in for a dot in a quoted name, at which JSqlParser would split the name. SQL text cannot
   * contain this unpaired surrogate.
   */
  private static final String DOT_MASK = "\uDBFF_";

  /** Stands in for an at sign in a quoted name, which JSqlParser would read as a database link. */
  private static final String AT_SIGN_MASK = "\uDBFF-";

  private static final class CharacterStream extends SimpleCharStream {
    CharacterStream(String text) {
      // StringProvider rejects empty text.
      super(new StringProvider(text + " "), 1, 1);
    }

    /** Returns how many characters after the last token have been read, and will be read again. */
    int getLookaheadLength() {
      return inBuf;
    }
  }

  private final String text;
  private final CCJSqlParserTokenManager tokenManager;
  private final CharacterStream characters;
  private int lookaheadCount;

  SqlLexer(String sql) {
    if (sql.length() > SqlLimits.MAX_TEXT_LENGTH) {
      throw createLimitExceeded(
          1,
          "the number of characters (" + sql.length() + ")",
          SqlLimits.MAX_TEXT_LENGTH,
          "shorten the SQL text");
    }
    if (sql.indexOf(BACKSLASH_MASK) >= 0) {
      throw createInvalid(1, "the SQL text contains a NUL character; save it as UTF-8, not UTF-16");
    }
    if (ValueConverter.hasUnpairedSurrogate(sql)) {
      throw createInvalid(1, "the SQL text contains an unpaired surrogate; send valid Unicode");
    }
    text = sql.startsWith("\uFEFF") ? sql.substring(1) : sql;
    characters = new CharacterStream(text.replace('\\', BACKSLASH_MASK));
    tokenManager = new CCJSqlParserTokenManager(characters);
  }

  /** Returns the token of {@code image}, which is one keyword, name or symbol. */
  static Token createToken(String image) {
    return new SqlLexer(image).readToken();
  }

  /** Masks the characters at which JSqlParser would split the quoted name {@code image}. */
  static String maskQuotedName(String image) {
    return image.replace(".", DOT_MASK).replace("@", AT_SIGN_MASK);
  }

  /** Restores each masked character of {@code text}. */
  static String unmaskText(String text) {
    return text.replace(DOT_MASK, ".").replace(AT_SIGN_MASK, "@").replace(BACKSLASH_MASK, '\\');
  }

  /** Returns whether more than white space follows a Unicode line separator in {@code text}. */
  static boolean hasTextAfterLineSeparator(String text) {
    return "\u0085\u2028\u2029"
        .chars()
        .map(text::indexOf)
        .anyMatch(index -> index >= 0 && !text.substring(index).replace('\u0085', ' ').isBlank());
  }

  /** Returns the next statement that is not empty, or null at the end of the text. */
  @Nullable SqlStatement readStatement() {
    List<Token> tokens = new ArrayList<>();
    for (Token token = readToken(); token.kind != EOF; token = readToken()) {
      if (token.kind != ST_SEMICOLON) {
        tokens.add(token);
      } else if (token.image.equals(";")) {
        if (!tokens.isEmpty()) {
          break;
        }
      } else if (!token.image.isBlank()) {
        // JSqlParser also ends a statement at blank lines, which are skipped, and at GO and "/".
        throw createInvalid(
            token.beginLine + 1,
            quoteExcerpt(token.image.strip())
                + " cannot stand alone on a line; end each statement with ';'");
      }
    }
    return tokens.isEmpty() ? null : new SqlStatement(tokens);
  }

  private Token readToken() {
    Token token;
    try {
      token = tokenManager.getNextToken();
    } catch (TokenMgrException e) {
      throw createLexicalError();
    }
    lookaheadCount += characters.getLookaheadLength();
    if (lookaheadCount > SqlLimits.MAX_LOOKAHEAD_CHARACTERS) {
      throw createLimitExceeded(
          token.beginLine,
          "the number of characters searched for a closing bracket or quote",
          SqlLimits.MAX_LOOKAHEAD_CHARACTERS,
          "remove the unclosed one on this or an earlier line");
    }
    for (Token comment = token.specialToken; comment != null; comment = comment.specialToken) {
      if (comment.image.startsWith("--") && hasTextAfterLineSeparator(comment.image)) {
        throw createInvalid(
            comment.beginLine,
            "a Unicode line separator does not end a comment; replace it with a line feed");
      }
      if (comment.image.startsWith("//") || comment.image.startsWith("#")) {
        throw createInvalid(
            comment.beginLine,
            quoteExcerpt(comment.image) + " is not an SQL comment; start a comment with --");
      }
    }
    if (token.image.length() > 1 && token.image.startsWith("?")) {
      // JSqlParser reads the start of ?||'%' as PostgreSQL's operator ?|.
      characters.backup(token.image.length() - 1);
      token.image = "?";
      token.kind = createToken("?").kind;
    }
    // The parser would otherwise read some comments as hints.
    token.specialToken = null;
    return token;
  }

  private PeerQueryException createLexicalError() {
    int line = characters.getBeginLine();
    int column = characters.getBeginColumn();
    String lineText = text.lines().skip(Math.max(0, line - 1)).findFirst().orElse("");
    int codePoint =
        column >= 1 && column <= lineText.length() ? lineText.codePointAt(column - 1) : 0;
    if (Character.isSpaceChar(codePoint) || Character.getType(codePoint) == Character.FORMAT) {
      return createInvalid(
          line,
          "column %d has the invisible character U+%04X %s, as in text copied from a web page; replace it with a plain space"
              .formatted(column, codePoint, Character.getName(codePoint)));
    }
    return createInvalid(
        line,
        "unterminated quote or comment, or invalid character, at column "
            + column
            + "; enclose text in straight single quotes and names in straight double quotes");
  }
}
