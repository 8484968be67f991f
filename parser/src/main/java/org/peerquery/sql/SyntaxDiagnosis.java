package org.peerquery.sql;

import static org.peerquery.sql.SqlErrors.createInvalid;
import static org.peerquery.sql.SqlErrors.quoteExcerpt;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.function.ToIntFunction;
import net.sf.jsqlparser.parser.CCJSqlParserConstants;
import net.sf.jsqlparser.parser.Token;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.PeerQueryException;

/**
 * Finds the token at fault in a statement that does not parse. The parser often stops at another:
 * later if it read a misspelled keyword as an alias, and earlier if its lookahead failed.
 */
final class SyntaxDiagnosis {
  /** How many tokens on either side of the parser's position may be at fault. */
  private static final int MAX_TOKEN_DISTANCE = 4;

  /** Most shorter words are aliases, and one edit away from AS, ON or OR. */
  private static final int MIN_MISSPELLING_LENGTH = 3;

  private final List<Token> tokens;
  private final int errorIndex;
  private final ToIntFunction<List<Token>> errorFinder;

  /**
   * @param errorIndex the index at which the parser stopped, or the size of {@code tokens}
   * @param errorFinder returns that index for other tokens, or {@link Integer#MAX_VALUE} if they
   *     parse
   */
  SyntaxDiagnosis(List<Token> tokens, int errorIndex, ToIntFunction<List<Token>> errorFinder) {
    this.tokens = tokens;
    this.errorIndex = errorIndex;
    this.errorFinder = errorFinder;
  }

  PeerQueryException createError() {
    int endIndex = Math.min(tokens.size(), errorIndex + MAX_TOKEN_DISTANCE + 1);
    for (int index = Math.max(0, errorIndex - MAX_TOKEN_DISTANCE); index < endIndex; index++) {
      String keyword = findIntendedKeyword(index);
      if (keyword != null) {
        return createErrorAt(tokens.get(index), "did you mean " + keyword + "?");
      }
      if (index > 0 && tokens.get(index).kind == CCJSqlParserConstants.K_INSERT) {
        return createErrorAt(tokens.get(index), "end each statement with ';'");
      }
      if (isSurplusComma(index)) {
        return createErrorAt(tokens.get(index), "remove this comma, or add an item after it");
      }
    }
    Token parenthesis = findUnmatchedParenthesis();
    if (parenthesis != null) {
      return createErrorAt(parenthesis, "this parenthesis is unmatched; add its pair or remove it");
    }
    Token last = tokens.getLast();
    if (errorIndex == tokens.size()
        || isRepairedBy(tokens.size() - 1, last, SqlLexer.createToken("operand"))) {
      return createInvalid(
          last.beginLine,
          "the statement ends early, after " + quoteExcerpt(last.image) + "; complete it");
    }
    return createErrorAt(tokens.get(errorIndex), getGeneralAdvice(tokens.get(errorIndex)));
  }

  /** Returns the keywords that repair token {@code index}, joined by "or", or null. */
  private @Nullable String findIntendedKeyword(int index) {
    Token token = tokens.get(index);
    if (token.kind != CCJSqlParserConstants.S_IDENTIFIER
        || token.image.length() < MIN_MISSPELLING_LENGTH) {
      return null;
    }
    return Keywords.listSimilarKeywords(token.image).stream()
        .filter(keyword -> isRepairedBy(index, SqlLexer.createToken(keyword)))
        .reduce((left, right) -> left + " or " + right)
        .orElse(null);
  }

  private boolean isSurplusComma(int index) {
    if (!tokens.get(index).image.equals(",")) {
      return false;
    }
    String next = index + 1 < tokens.size() ? tokens.get(index + 1).image : ")";
    return (next.equals(")") || next.equals(",") || Keywords.isReserved(next))
        && isRepairedBy(index);
  }

  /**
   * Returns whether the parser passes the error with {@code replacements} for token {@code index}.
   */
  private boolean isRepairedBy(int index, Token... replacements) {
    List<Token> edited = new ArrayList<>(tokens);
    edited.remove(index);
    edited.addAll(index, List.of(replacements));
    return errorFinder.applyAsInt(edited) > Math.max(index, errorIndex) + replacements.length;
  }

  private @Nullable Token findUnmatchedParenthesis() {
    Deque<Token> openTokens = new ArrayDeque<>();
    for (Token token : tokens) {
      if (token.image.equals("(")) {
        openTokens.push(token);
      } else if (token.image.equals(")") && openTokens.poll() == null) {
        return token;
      }
    }
    return openTokens.peek();
  }

  private static String getGeneralAdvice(Token token) {
    String word = token.image.toUpperCase(Locale.ROOT);
    if (Keywords.isReserved(word)) {
      return "check the clause that this keyword starts or follows; if it is a name, put it in double quotes";
    }
    return Character.isLetterOrDigit(word.codePointAt(0)) || "'\"?_".indexOf(word.charAt(0)) >= 0
        ? "a comma, an operator or a keyword is missing before it"
        : "check the expressions on both sides of it";
  }

  private static PeerQueryException createErrorAt(Token token, String advice) {
    return createInvalid(
        token.beginLine,
        "syntax error at %s (column %d); %s"
            .formatted(quoteExcerpt(token.image), token.beginColumn, advice));
  }
}
