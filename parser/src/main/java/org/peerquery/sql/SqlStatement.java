package org.peerquery.sql;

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
import org.jspecify.annotations.Nullable;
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
        SqlLexer.unmaskText(image.substring(1, image.length() - 1).replace(quote + quote, quote)));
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
    TokenParser parser = new TokenParser(screen.getTokens());
    Statement statement = parser.parseTokens();
    if (statement == null) {
      throw new SyntaxDiagnosis(screen.getTokens(), parser.errorIndex, SqlStatement::findErrorIndex)
          .createError();
    }
    return new Parse(statement, screen);
  }

  /** Parses copies of {@code tokens}, because a parser links each token to its successor. */
  private static int findErrorIndex(List<Token> tokens) {
    TokenParser parser =
        new TokenParser(
            tokens.stream().map(token -> Token.newToken(token.kind, token.image)).toList());
    return parser.parseTokens() == null ? parser.errorIndex : Integer.MAX_VALUE;
  }

  /** JSqlParser keeps its configuration in the character stream, which a token parser lacks. */
  private static final class TokenParser extends CCJSqlParser {
    // Complex parsing backtracks exponentially, and the subset does not need it.
    private static final FeatureConfiguration CONFIGURATION =
        new FeatureConfiguration().setValue(Feature.allowComplexParsing, false);

    private final List<Token> tokens;

    /** The index of the token at which parsing failed; the number of tokens means their end. */
    private int errorIndex;

    TokenParser(List<Token> tokens) {
      super(new TokenReplay(tokens));
      this.tokens = tokens;
    }

    /** Returns null after a syntax error. */
    @Nullable Statement parseTokens() {
      Token errorToken;
      try {
        Statement statement = Statement();
        errorToken = getToken(1);
        if (errorToken.kind == CCJSqlParserConstants.EOF) {
          return statement;
        }
      } catch (ParseException e) {
        errorToken =
            e.currentToken == null || e.currentToken.next == null
                ? getToken(1)
                : e.currentToken.next;
      } catch (IllegalArgumentException
          | IllegalStateException
          | IndexOutOfBoundsException
          | ClassCastException
          | NullPointerException e) {
        // The grammar's actions throw these on some malformed input.
        errorToken = token;
      }
      int index = tokens.indexOf(errorToken);
      errorIndex = index < 0 ? tokens.size() : index;
      return null;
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
