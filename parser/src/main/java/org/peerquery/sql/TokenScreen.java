package org.peerquery.sql;

import static org.peerquery.sql.SqlErrors.createLimitExceeded;
import static org.peerquery.sql.SqlErrors.createUncertain;
import static org.peerquery.sql.SqlErrors.createUnsupported;
import static org.peerquery.sql.SqlErrors.quoteExcerpt;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import net.sf.jsqlparser.parser.CCJSqlParserConstants;
import net.sf.jsqlparser.parser.Token;

/**
 * Prepares the tokens of one statement for JSqlParser, and bounds its time and stack.
 *
 * <p>JSqlParser has some 500 keywords from many dialects. It reads a column named {@code year} as a
 * date unit, and drops {@code PRIOR} silently. So every word that is not reserved here becomes an
 * identifier. {@code ONLY} is removed and recorded, because JSqlParser accepts it only before the
 * first table.
 */
final class TokenScreen {
  private static final Set<String> OPERATORS = Keywords.splitWords("AND OR NOT || + - * / ::");
  private static final Set<String> PUNCTUATION = Keywords.splitWords("( ) , . ? = < > <= >= <> !=");
  private static final Set<String> VALUE_ENDINGS = Keywords.splitWords(") ? END NULL TRUE FALSE");

  /**
   * Separates a pattern from its escape parameter. No statement may contain a hexadecimal literal.
   */
  private static final String ESCAPE_MARKER = "0x0";

  private final SqlStatement statement;
  private final List<Token> screenedTokens = new ArrayList<>();
  private final List<Integer> selectLines = new ArrayList<>();
  private final BitSet storedOnlySelects = new BitSet();
  private final Set<String> finalClauses = new HashSet<>();
  private int parameterCount;
  private int operatorCount;
  private int parenthesisDepth;
  private int caseDepth;
  private int namePartCount;
  private boolean isInFromClause;

  /** An ESCAPE without its own LIKE counts as the operators that replace it. */
  private boolean expectsEscape;

  TokenScreen(SqlStatement statement, List<Token> tokens) {
    this.statement = statement;
    for (int index = 0; index < tokens.size(); index++) {
      Token token = tokens.get(index);
      String image = statement.getUpperCaseImage(index);
      if (isWord(image) && isIdentifier(index, image)) {
        token.kind = CCJSqlParserConstants.S_IDENTIFIER;
        screenedTokens.add(token);
      } else if (image.equals("ONLY")
          && isInFromClause
          && Set.of("FROM", "JOIN", ",").contains(statement.getUpperCaseImage(index - 1))
          && !selectLines.isEmpty()) {
        storedOnlySelects.set(selectLines.size() - 1);
      } else if (image.equals("ESCAPE")
          && Set.of("?", "(", "CAST").contains(statement.getUpperCaseImage(index + 1))) {
        operatorCount += expectsEscape ? 0 : 2;
        expectsEscape = false;
        // JSqlParser would read the rest of the condition as the escape character.
        for (String part : List.of("||", ESCAPE_MARKER, "||")) {
          Token replacement = SqlLexer.createToken(part);
          replacement.beginLine = token.beginLine;
          screenedTokens.add(replacement);
        }
      } else {
        checkSupported(token, image, index);
        checkClauseOrder(token, image);
        countToken(token, image, index);
        if (token.kind == CCJSqlParserConstants.S_QUOTED_IDENTIFIER) {
          token.image = SqlLexer.maskQuotedName(token.image);
        }
        screenedTokens.add(token);
      }
    }
  }

  List<Token> getTokens() {
    return screenedTokens;
  }

  int getParameterCount() {
    return parameterCount;
  }

  int getSelectLine(int selectIndex) {
    return selectIndex < selectLines.size() ? selectLines.get(selectIndex) : statement.getLine();
  }

  boolean isStoredOnly(int selectIndex) {
    return storedOnlySelects.get(selectIndex);
  }

  private static boolean isWord(String image) {
    return (Character.isLetter(image.codePointAt(0)) || image.charAt(0) == '_')
        && image.chars().noneMatch(unit -> unit == '\'' || Character.isWhitespace(unit));
  }

  private boolean isIdentifier(int index, String word) {
    String previous = statement.getUpperCaseImage(index - 1);
    String next = statement.getUpperCaseImage(index + 1);
    if (statement.isNameByPosition(index)) {
      return true;
    }
    return switch (word) {
      case "CAST", "TRY_CAST", "TRIM" -> !next.equals("(");
      case "DATE" -> !next.startsWith("'");
      case "GROUP" -> !next.equals("BY");
      case "NULLS" -> !next.equals("FIRST") && !next.equals("LAST");
      case "FIRST", "LAST", "NEXT" -> !previous.equals("NULLS") && !previous.equals("FETCH");
      case "ROW", "ROWS" -> !statement.getUpperCaseImage(index - 2).matches("OFFSET|FIRST|NEXT");
      case "TOP" -> !next.matches("[0-9]+");
      default -> !Keywords.isReserved(word);
    };
  }

  private void checkSupported(Token token, String image, int index) {
    int line = token.beginLine;
    switch (image) {
      case "EXCEPT", "MINUS" -> throw createUncertain(line, image);
      case "HAVING" ->
          throw createUnsupported(
              line,
              "HAVING is not supported; sort the groups with ORDER BY, and cut them off with LIMIT");
      case "EXISTS" ->
          throw statement.getUpperCaseImage(index - 1).equals("NOT")
              ? createUncertain(line, "NOT EXISTS")
              : createUnsupported(line, "EXISTS is not supported; write the subquery as a JOIN");
      case "COLLATE" ->
          throw createUnsupported(
              line,
              "COLLATE is not supported, because text always compares by code point; use ILIKE to ignore letter case");
      case "TABLESAMPLE", "OVER", "LATERAL", "FOR" ->
          throw createUnsupported(line, image + " is not supported; use it in a view in peer.yaml");
      default -> {
        boolean isSupported =
            isWord(image)
                || OPERATORS.contains(image)
                || PUNCTUATION.contains(image)
                || ValueConverter.isNumberSpelling(image)
                || (token.kind == CCJSqlParserConstants.S_CHAR_LITERAL && image.startsWith("'"))
                || (token.kind == CCJSqlParserConstants.S_QUOTED_IDENTIFIER
                    && image.startsWith("\"")
                    && image.length() > 2);
        if (!isSupported) {
          throw createUnsupported(
              line,
              quoteExcerpt(token.image.replace(SqlLexer.BACKSLASH_MASK, '\\'))
                  + " is not supported; write text as 'text', a quoted name as \"name\" and a parameter as ?");
        }
      }
    }
  }

  /** JSqlParser accepts these clauses in any order, and keeps only the last of a repeated one. */
  private void checkClauseOrder(Token token, String image) {
    boolean isMisplaced =
        switch (image) {
          case "SELECT", "GROUP" -> !finalClauses.isEmpty();
          case "ORDER" -> !finalClauses.add(image) || finalClauses.size() > 1;
          case "LIMIT", "OFFSET" -> !finalClauses.add(image);
          default -> false;
        };
    if (isMisplaced) {
      throw createUnsupported(
          token.beginLine,
          image
              + " is repeated or misplaced; write ORDER BY, then LIMIT and OFFSET, each at most once, at the end of the whole query");
    }
  }

  private void countNamePart(int line, int dotIndex) {
    boolean continuesName =
        statement.getImage(dotIndex - 1).equals(".")
            || statement.getImage(dotIndex - 2).equals(".");
    namePartCount = continuesName ? namePartCount + 1 : 2;
    if (namePartCount > SqlLimits.MAX_NAME_PARTS) {
      throw createLimitExceeded(
          line, "the number of parts in a name", SqlLimits.MAX_NAME_PARTS, "write table.column");
    }
  }

  private boolean followsValue(int index) {
    String previous = statement.getUpperCaseImage(index - 1);
    return VALUE_ENDINGS.contains(previous)
        || ((index > 0 && isWord(previous))
            ? isIdentifier(index - 1, previous)
            : !OPERATORS.contains(previous) && !PUNCTUATION.contains(previous));
  }

  private void countToken(Token token, String image, int index) {
    int line = token.beginLine;
    switch (image) {
      case "(" -> parenthesisDepth++;
      case ")" -> parenthesisDepth = Math.max(0, parenthesisDepth - 1);
      case "CASE" -> caseDepth++;
      case "END" -> caseDepth = Math.max(0, caseDepth - 1);
      case "?" -> {
        parameterCount++;
        // JSqlParser reads a ? after a value as an operator, in time linear in the statement.
        operatorCount += followsValue(index) ? 1 : 0;
      }
      case "." -> {
        countNamePart(line, index);
        // It nests the calls of f().g() as it does operators.
        operatorCount += statement.getImage(index - 1).equals(")") ? 1 : 0;
      }
      case "LIKE", "ILIKE" -> expectsEscape = true;
      case "FROM" -> isInFromClause = true;
      case "SELECT" -> {
        selectLines.add(line);
        isInFromClause = false;
      }
      default -> {
        boolean isSignInList =
            image.equals("-")
                && statement.getImage(index - 1).equals(",")
                && ValueConverter.isNumberSpelling(statement.getImage(index + 1));
        operatorCount += OPERATORS.contains(image) && !isSignInList ? 1 : 0;
      }
    }
    if (parenthesisDepth + caseDepth > SqlLimits.MAX_NESTING_DEPTH) {
      throw createLimitExceeded(
          line,
          "the nesting depth",
          SqlLimits.MAX_NESTING_DEPTH,
          "remove parentheses or nested calls");
    }
    if (operatorCount > SqlLimits.MAX_OPERATORS) {
      throw createLimitExceeded(
          line,
          "the number of operators in the statement",
          SqlLimits.MAX_OPERATORS,
          "replace a chain of OR with IN");
    }
    if (selectLines.size() > SqlLimits.MAX_BRANCHES) {
      throw createLimitExceeded(
          line, "the number of UNION branches", SqlLimits.MAX_BRANCHES, "split the statement");
    }
  }
}
