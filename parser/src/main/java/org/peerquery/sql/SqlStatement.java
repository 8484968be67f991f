package org.peerquery.sql;

import static org.peerquery.sql.SqlErrors.createInvalid;
import static org.peerquery.sql.SqlErrors.quoteExcerpt;

import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import net.sf.jsqlparser.parser.CCJSqlParser;
import net.sf.jsqlparser.parser.CCJSqlParserConstants;
import net.sf.jsqlparser.parser.CCJSqlParserTokenManager;
import net.sf.jsqlparser.parser.ParseException;
import net.sf.jsqlparser.parser.SimpleCharStream;
import net.sf.jsqlparser.parser.StringProvider;
import net.sf.jsqlparser.parser.Token;
import net.sf.jsqlparser.parser.feature.Feature;
import net.sf.jsqlparser.parser.feature.FeatureConfiguration;
import net.sf.jsqlparser.statement.Statement;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Values;

/** The tokens of one statement. */
final class SqlStatement {
  /** JSqlParser's tree, and what was recorded while the tokens were screened. */
  record Parse(Statement statement, TokenScreen screen) {}

  private final List<Token> tokens;

  SqlStatement(List<Token> tokens) {
    this.tokens = tokens;
  }

  /** Returns the content of a quoted string or name, in NFC. */
  static String unquoteToken(String image) {
    String quote = image.substring(0, 1);
    return Values.normalizeText(
        image
            .substring(1, image.length() - 1)
            .replace(quote + quote, quote)
            .replace(SqlLexer.DOT_MASK, ".")
            .replace(SqlLexer.BACKSLASH_MASK, '\\'));
  }

  int getLine() {
    return tokens.getFirst().beginLine;
  }

  int getTokenCount() {
    return tokens.size();
  }

  /** Returns the image of token {@code index}, or empty text if there is none. */
  String getImage(int index) {
    return index >= 0 && index < tokens.size() ? tokens.get(index).image : "";
  }

  String getUpperCaseImage(int index) {
    return getImage(index).toUpperCase(Locale.ROOT);
  }

  /**
   * Returns whether a word at {@code index} is a name even if it is reserved: beside a dot, or
   * alone in a list.
   */
  boolean isNameByPosition(int index) {
    String previous = getImage(index - 1);
    String next = getImage(index + 1);
    boolean isListed =
        (previous.equals("(") || previous.equals(",")) && (next.equals(")") || next.equals(","));
    return previous.equals(".")
        || next.equals(".")
        || (isListed && !Keywords.isLiteral(getImage(index)));
  }

  /** Parses the tokens, which it modifies. Call it once. */
  Parse parseStatement() {
    TokenScreen screen = new TokenScreen(this, tokens);
    CCJSqlParser parser = new TokenParser(screen.getTokens());
    try {
      Statement statement = parser.Statement();
      if (parser.getToken(1).kind != CCJSqlParserConstants.EOF) {
        throw createSyntaxError(parser.getToken(1));
      }
      return new Parse(statement, screen);
    } catch (ParseException e) {
      throw createSyntaxError(
          e.currentToken == null || e.currentToken.next == null
              ? parser.getToken(1)
              : e.currentToken.next);
    } catch (IllegalArgumentException
        | IllegalStateException
        | IndexOutOfBoundsException
        | ClassCastException
        | NullPointerException e) {
      // The grammar's actions throw these on some malformed input.
      throw createSyntaxError(parser.token);
    }
  }

  private PeerQueryException createSyntaxError(Token token) {
    if (token.kind == CCJSqlParserConstants.EOF) {
      return createInvalid(
          tokens.getLast().beginLine,
          "the statement ends early, after "
              + quoteExcerpt(tokens.getLast().image)
              + "; complete it");
    }
    return createInvalid(
        token.beginLine,
        "syntax error at or after "
            + quoteExcerpt(token.image)
            + " (column "
            + token.beginColumn
            + "); check commas and parentheses, end each statement with ';', and put a name that is a keyword in double quotes");
  }

  /** JSqlParser keeps its configuration in the character stream, which a token parser lacks. */
  private static final class TokenParser extends CCJSqlParser {
    // Complex parsing backtracks exponentially, and the subset does not need it.
    private static final FeatureConfiguration CONFIGURATION =
        new FeatureConfiguration().setValue(Feature.allowComplexParsing, false);

    TokenParser(List<Token> tokens) {
      super(new TokenReplay(tokens));
    }

    @Override
    public FeatureConfiguration getConfiguration() {
      return CONFIGURATION;
    }
  }

  /** Feeds screened tokens to the parser in place of its lexer. */
  private static final class TokenReplay extends CCJSqlParserTokenManager {
    private final Iterator<Token> remaining;

    TokenReplay(List<Token> tokens) {
      super(new SimpleCharStream(new StringProvider(" "), 1, 1, 1));
      remaining = tokens.iterator();
    }

    @Override
    public Token getNextToken() {
      return remaining.hasNext() ? remaining.next() : Token.newToken(EOF, "");
    }
  }
}
