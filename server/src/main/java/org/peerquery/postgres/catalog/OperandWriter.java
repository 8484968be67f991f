package org.peerquery.postgres.catalog;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.peerquery.postgres.protocol.SqlState;
import org.peerquery.postgres.syntax.TokenList;

/**
 * Collects the translation of a range of tokens, and tracks where its last operand starts, so that
 * a later operator can enclose it.
 */
final class OperandWriter {
  private static final int MAX_CASE_DEPTH = 32;

  /** The tokens that extend the operand before them. */
  private static final Set<String> SUFFIXES =
      CatalogTranslator.splitWords(":: [ . filter over collate");

  static final Set<String> ARITHMETIC_OPERATORS = CatalogTranslator.splitWords("+ - * / %");

  /** With the keywords that precede a parenthesis, the tokens after which a sign starts a sum. */
  private static final Set<String> SUM_DELIMITERS =
      CatalogTranslator.splitWords(", = < > <= >= <> != || ~ !~ ~* !~* ~~ !~~ ilike limit offset");

  /**
   * A chain of operands and {@code ARITHMETIC_OPERATORS} that starts at {@code offset} in {@code
   * sql}.
   */
  private record Sum(int offset, boolean followsConcatenation) {}

  /**
   * @param tokenIndex its first token, or the {@code ::} of its last cast
   * @param termOffset where the product or quotient that it ends starts in {@code sql}
   */
  private record Operand(
      int tokenIndex, int offset, int termOffset, boolean followsConcatenation) {}

  private final TokenList tokens;
  private final TextConversions conversions;
  private final StringBuilder sql = new StringBuilder();

  /**
   * The text to insert at each offset of {@code sql}, outermost first. Inserting at once would be
   * quadratic.
   */
  private final Map<Integer, Deque<String>> prefixesByOffset = new TreeMap<>();

  private final Deque<Operand> openCases = new ArrayDeque<>();
  private final Deque<Sum> sumsOfOpenCases = new ArrayDeque<>();
  private final int startIndex;
  private Sum sum = new Sum(0, false);
  private Operand operand;
  private boolean expectsFactor;

  OperandWriter(TokenList tokens, TextConversions conversions, int startIndex) {
    this.conversions = conversions;
    this.tokens = tokens;
    this.startIndex = startIndex;
    this.operand = new Operand(startIndex, 0, 0, false);
  }

  /**
   * Appends {@code constructSql}, which translates the tokens from {@code index} to {@code
   * endIndex}.
   */
  void appendConstruct(int index, int endIndex, CharSequence constructSql) {
    boolean isName = tokens.hasKeywords(index - 1, ".") || tokens.hasKeywords(index - 1, "as");
    String keyword = isName ? "" : tokens.getKeyword(index);
    if (keyword.equals("::")) {
      appendCast(index, constructSql);
    } else {
      if (!tokens.hasKeywords(index - 1, ".")) {
        trackOperand(index, keyword);
      }
      sql.append(constructSql);
    }
    String nextKeyword = tokens.getKeyword(endIndex);
    if (!keyword.equals("case")
        && (nextKeyword.equals("||")
            || (operand.followsConcatenation()
                && !SUFFIXES.contains(nextKeyword)
                && !keyword.equals(".")))) {
      convertOperandToText(endIndex);
    }
    if (!keyword.equals("case")
        && !ARITHMETIC_OPERATORS.contains(keyword)
        && !keyword.equals("||")) {
      encloseConcatenatedSum(endIndex);
    }
    sql.append(' ');
  }

  /** SQLite's {@code ||} binds tighter than arithmetic, and PostgreSQL's binds less tightly. */
  private void encloseConcatenatedSum(int endIndex) {
    String nextKeyword = tokens.getKeyword(endIndex);
    if (nextKeyword.equals("||")
        || (sum.followsConcatenation()
            && !SUFFIXES.contains(nextKeyword)
            && !ARITHMETIC_OPERATORS.contains(nextKeyword)
            && !tokens.hasKeywords(endIndex - 1, "."))) {
      encloseSql(sum.offset(), "(", ")");
    }
  }

  /**
   * Passes the last product or quotient to {@code functionName}, with {@code rightSql}, which
   * translates the tokens before {@code endIndex}.
   */
  void appendTermOperator(String functionName, String rightSql, int endIndex) {
    encloseSql(operand.termOffset(), functionName + "(", ", " + rightSql + ") ");
    encloseConcatenatedSum(endIndex);
  }

  String formatSql() {
    StringBuilder result = new StringBuilder();
    int offset = 0;
    for (Map.Entry<Integer, Deque<String>> entry : prefixesByOffset.entrySet()) {
      result.append(sql, offset, entry.getKey()).append(' ');
      entry.getValue().forEach(result::append);
      offset = entry.getKey();
    }
    return result.append(sql, offset, sql.length()).toString();
  }

  private void trackOperand(int index, String keyword) {
    if (keyword.equals("end") && !openCases.isEmpty()) {
      operand = openCases.pop();
      sum = sumsOfOpenCases.pop();
    } else if (keyword.equals("*") || keyword.equals("+") || keyword.equals("-")) {
      if (isSumStart(index)) {
        startSum(index, sql.length());
      }
      expectsFactor |= keyword.equals("*");
      operand = new Operand(index, sql.length(), operand.termOffset(), false);
    } else if (!SUFFIXES.contains(keyword)) {
      startOperand(index, sql.length());
      if (keyword.equals("case")) {
        if (openCases.size() == MAX_CASE_DEPTH) {
          throw SqlState.LIMIT_EXCEEDED.createError(
              "CASE is nested more than " + MAX_CASE_DEPTH + " deep");
        }
        openCases.push(operand);
        sumsOfOpenCases.push(sum);
      }
      // A keyword and the parenthesis after it are one construct.
      if (CatalogTranslator.KEYWORDS_BEFORE_PARENTHESIS.contains(keyword)
          && !keyword.equals("exists")
          && tokens.hasKeywords(index + 1, "(")) {
        startOperand(index + 1, sql.length() + keyword.length());
      }
    }
  }

  /** Returns whether no operand precedes the operator at {@code index}. */
  private boolean isSumStart(int index) {
    String previousKeyword = tokens.getKeyword(index - 1);
    return index == startIndex
        || SUM_DELIMITERS.contains(previousKeyword)
        || CatalogTranslator.KEYWORDS_BEFORE_PARENTHESIS.contains(previousKeyword);
  }

  private void startSum(int index, int offset) {
    sum = new Sum(offset, tokens.hasKeywords(index - 1, "||"));
  }

  private void startOperand(int index, int offset) {
    if (!ARITHMETIC_OPERATORS.contains(tokens.getKeyword(index - 1))) {
      startSum(index, offset);
    }
    operand =
        new Operand(
            index,
            offset,
            expectsFactor ? operand.termOffset() : offset,
            tokens.hasKeywords(index - 1, "||"));
    expectsFactor = false;
  }

  /**
   * A cast becomes an operator with the precedence of {@code ||}, so it needs parentheses after
   * that.
   */
  private void appendCast(int index, CharSequence castSql) {
    if (CatalogFunctions.TEXT_TYPE_NAMES.contains(tokens.getKeyword(index + 1))) {
      convertOperandToText(index);
    }
    sql.append(castSql);
    if (operand.followsConcatenation()) {
      encloseSql(operand.offset(), "(", ")");
    }
    operand =
        new Operand(index, operand.offset(), operand.termOffset(), operand.followsConcatenation());
  }

  private void convertOperandToText(int endIndex) {
    String function = conversions.findFunction(operand.tokenIndex(), endIndex);
    if (function != null) {
      encloseSql(operand.offset(), function + "(", ") ");
    }
  }

  private void encloseSql(int offset, String prefix, String suffix) {
    prefixesByOffset.computeIfAbsent(offset, _ -> new ArrayDeque<>()).push(prefix);
    sql.append(suffix);
  }
}
