package org.peerquery.postgres.catalog;

import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerquery.postgres.protocol.SqlState;
import org.peerquery.postgres.syntax.Token;
import org.peerquery.postgres.syntax.TokenList;

/**
 * Translates a query on the system catalogs to SQLite's SQL. It writes every token anew and admits
 * only listed functions, so a client reaches no other feature of SQLite.
 *
 * <p>The operators that SQLite lacks become those that it lets {@link CatalogFunctions} define.
 */
final class CatalogTranslator {
  private static final int MAX_DEPTH = 32;
  private static final Pattern SUBQUERY_START = Pattern.compile("(?i) *(select|values)[ (]");
  private static final String ARRAY_ROWS_PREFIX = " FROM json_each(array_to_json(";
  private static final Map<String, String> REPLACEMENTS =
      Map.ofEntries(
          Map.entry("~", "REGEXP"),
          Map.entry("!~", "NOT REGEXP"),
          Map.entry("~*", "REGEXP '(?iu)' ||"),
          Map.entry("!~*", "NOT REGEXP '(?iu)' ||"),
          Map.entry("~~", "LIKE"),
          Map.entry("!~~", "NOT LIKE"),
          Map.entry("ilike", "GLOB"),
          // A subquery keeps its column's declared type, which a literal does not have.
          Map.entry("true", "(SELECT value FROM pg_boolean WHERE value)"),
          Map.entry("false", "(SELECT value FROM pg_boolean WHERE NOT value)"),
          Map.entry("current_catalog", "current_database()"),
          Map.entry("current_schema", "current_schema()"),
          Map.entry("current_user", "current_user()"),
          Map.entry("session_user", "session_user()"));
  private static final Map<String, String> DIVISION_FUNCTIONS =
      Map.of("/", CatalogFunctions.QUOTIENT_FUNCTION, "%", CatalogFunctions.REMAINDER_FUNCTION);
  private static final Set<String> SYMBOLS = splitWords(", . * / % + - = < > <= >= <> != ||");
  static final Set<String> KEYWORDS_BEFORE_PARENTHESIS =
      splitWords(
          """
          select distinct from join on using where by having union all as and or not in exists like
          case when then else over filter values between""");
  private static final Set<String> BUILT_IN_FUNCTIONS =
      splitWords(
          """
          abs coalesce count length max min nullif rank dense_rank row_number
          string_agg substr substring sum""");

  private final TokenList tokens;
  private final TextConversions conversions;
  private final BooleanLiterals booleanLiterals;
  private final Set<String> functionNames;
  private int depth;

  private CatalogTranslator(TokenList tokens, BooleanColumns booleans, Set<String> functionNames) {
    this.conversions = new TextConversions(tokens, booleans);
    this.booleanLiterals = new BooleanLiterals(tokens, booleans);
    this.tokens = tokens;
    this.functionNames = functionNames;
  }

  static String translateQuery(
      TokenList tokens, BooleanColumns booleans, Set<String> functionNames) {
    return new CatalogTranslator(tokens, booleans, functionNames)
        .translateRange(0, tokens.tokens().size());
  }

  /**
   * Removes each {@code pg_catalog.}, which is on every search path, and the {@code OPERATOR()}
   * around {@code ||}, comparisons and arithmetic operators. Throws if that would change the order
   * of evaluation.
   */
  static TokenList removeQualifiers(TokenList tokens) {
    TokenList unqualified =
        removeTokens(tokens, index -> isQualifier(tokens, index) || isQualifier(tokens, index - 1));
    return removeTokens(
        unqualified,
        index ->
            IntStream.of(index, index - 1, index - 3)
                .anyMatch(start -> isRedundantWrapper(unqualified, start)));
  }

  /** Any {@code OPERATOR()} has the precedence of {@code ||}, below that of plain arithmetic. */
  private static boolean isRedundantWrapper(TokenList tokens, int index) {
    String symbol = tokens.getKeyword(index + 2);
    if (!tokens.hasKeywords(index, "operator", "(", symbol, ")")) {
      return false;
    }
    if (!OperandWriter.ARITHMETIC_OPERATORS.contains(symbol)) {
      return symbol.equals("||") || BooleanLiterals.COMPARISONS.contains(symbol);
    }
    String nextKeyword = tokens.getKeyword(tokens.skipOperand(index + 4));
    boolean isAdditive = symbol.equals("+") || symbol.equals("-");
    if ((!symbol.equals("+") && OperandWriter.ARITHMETIC_OPERATORS.contains(nextKeyword))
        || (!isAdditive && followsSum(tokens, index))) {
      throw SystemCatalog.createUnsupported(
          "OPERATOR(" + symbol + ") beside another arithmetic operator needs parentheses");
    }
    return true;
  }

  /**
   * Returns whether the list item or parenthesis has a {@code +} or {@code -} before {@code
   * endIndex}.
   */
  private static boolean followsSum(TokenList tokens, int endIndex) {
    for (int index = endIndex - 1, depth = 0; index >= 0 && depth >= 0; index--) {
      String keyword = tokens.getKeyword(index);
      depth += keyword.equals(")") ? 1 : keyword.equals("(") ? -1 : 0;
      if (depth == 0 && keyword.equals(",")) {
        break;
      }
      if ((keyword.equals("+") || keyword.equals("-"))
          && depth == (tokens.hasKeywords(index - 2, "operator", "(") ? 1 : 0)) {
        return true;
      }
    }
    return false;
  }

  private static TokenList removeTokens(TokenList tokens, IntPredicate isRemoved) {
    return new TokenList(
        tokens.sql(),
        IntStream.range(0, tokens.tokens().size())
            .filter(isRemoved.negate())
            .mapToObj(tokens::getToken)
            .toList());
  }

  static Set<String> splitWords(String text) {
    return Set.of(text.split("\\s+"));
  }

  private static boolean isQualifier(TokenList tokens, int index) {
    return tokens.getToken(index).value().equals("pg_catalog")
        && tokens.hasKeywords(index + 1, ".");
  }

  private String translateRange(int startIndex, int endIndex) {
    if (EmptyCatalogs.isEmptySelect(tokens, startIndex, endIndex, 0)) {
      return translateEmptySelect(startIndex);
    }
    if (++depth > MAX_DEPTH) {
      throw SqlState.LIMIT_EXCEEDED.createError(
          "parentheses are nested more than " + MAX_DEPTH + " deep");
    }
    String join = translateSubscripts(startIndex, endIndex);
    String sql = join == null ? translateConstructs(startIndex, endIndex) : join;
    depth--;
    return sql;
  }

  private String translateConstructs(int startIndex, int endIndex) {
    OperandWriter writer = new OperandWriter(tokens, conversions, startIndex);
    for (int index = startIndex, nextIndex; index < endIndex; index = nextIndex) {
      String function = DIVISION_FUNCTIONS.get(tokens.getKeyword(index));
      if (function != null) {
        nextIndex = tokens.skipOperand(index + 1);
        writer.appendTermOperator(function, translateRange(index + 1, nextIndex), nextIndex);
      } else {
        StringBuilder sql = new StringBuilder();
        nextIndex = translateConstruct(index, sql);
        writer.appendConstruct(index, nextIndex, sql);
      }
    }
    return writer.formatSql();
  }

  /** Appends the construct at {@code index} to {@code sql}, and returns the index after it. */
  private int translateConstruct(int index, StringBuilder sql) {
    String keyword = tokens.getKeyword(index);
    if (tokens.hasKeywords(index, "=", "any", "(") || tokens.hasKeywords(index, "<>", "all", "(")) {
      sql.append(keyword.equals("=") ? "" : "NOT ");
      String elementSql = booleanLiterals.isBooleanBefore(index) ? "value -> 'bool'" : "value";
      return appendGroup(index + 2, "IN (SELECT " + elementSql + ARRAY_ROWS_PREFIX, ")))", sql);
    }
    if (tokens.hasKeywords(index, "array", "[")) {
      return appendGroup(index + 1, "json_array(", ")", sql);
    }
    if (tokens.hasKeywords(index, "array", "(")) {
      return appendGroup(
          index + 1, "(WITH list(item) AS (", ") SELECT json_group_array(item) FROM list)", sql);
    }
    if (tokens.hasKeywords(index - 1, "from", "unnest", "(")
        || tokens.hasKeywords(index - 1, "from", "generate_series", "(")) {
      return appendTableFunction(index, sql);
    }
    if (tokens.hasKeywords(index - 1, "select", "exists", "(")) {
      return appendGroup(
          index + 1, "(SELECT value FROM pg_boolean WHERE value = EXISTS (", "))", sql);
    }
    if (tokens.getToken(index).isName() && tokens.hasKeywords(index + 1, "(")) {
      return translateCall(index, sql);
    }
    return switch (keyword) {
      case "(" -> appendGroup(index, "(", ")", sql);
      case "[" -> appendGroup(index, "->> (", " - 1)", sql);
      case "collate" -> index + 2;
      case "::" -> appendCast(index + 1, sql);
      default -> {
        String tokenSql = translateToken(index);
        sql.append(booleanLiterals.needsCast(index) ? "(" + tokenSql + " -> 'bool')" : tokenSql);
        yield index + 1;
      }
    };
  }

  /** Appends {@code function(...) [WITH ORDINALITY] [AS] alias [(column [, ordinality])]}. */
  private int appendTableFunction(int index, StringBuilder sql) {
    int aliasIndex = tokens.skipGroup(index + 1);
    boolean hasOrdinality = tokens.hasKeywords(aliasIndex, "with", "ordinality");
    aliasIndex += hasOrdinality ? 2 : 0;
    aliasIndex += tokens.hasKeywords(aliasIndex, "as") ? 1 : 0;
    boolean hasColumnNames = tokens.hasKeywords(aliasIndex + 1, "(");
    // Without column names, the alias names the first column too.
    sql.append("(SELECT value AS ").append(quoteName(aliasIndex + (hasColumnNames ? 2 : 0)));
    if (hasOrdinality) {
      boolean hasName = hasColumnNames && tokens.hasKeywords(aliasIndex + 3, ",");
      sql.append(", key + 1 AS ").append(hasName ? quoteName(aliasIndex + 4) : "ordinality");
    }
    String function = tokens.hasKeywords(index, "unnest") ? "" : "list_series";
    appendGroup(
        index + 1, ARRAY_ROWS_PREFIX + function + "(", ")))) " + quoteName(aliasIndex), sql);
    return hasColumnNames ? tokens.skipGroup(aliasIndex + 1) : aliasIndex + 1;
  }

  /**
   * Translates {@code SELECT columns, generate_subscripts(column, 1) AS name FROM ...} to a join
   * with the elements of that selected column. Returns null for any other range.
   */
  private @Nullable String translateSubscripts(int startIndex, int endIndex) {
    for (int index = startIndex; index < endIndex; index = tokens.skipGroup(index)) {
      if (tokens.hasKeywords(index, ",", "generate_subscripts", "(")
          && tokens.hasKeywords(index + 4, ",")
          && tokens.hasKeywords(index + 6, ")", "as")
          && tokens.hasKeywords(index + 9, "from")) {
        return "SELECT source.*, element.key + 1 AS %s FROM (%s %s) source, json_each(array_to_json(source.%s)) element"
            .formatted(
                quoteName(index + 8),
                translateRange(startIndex, index),
                translateRange(index + 9, endIndex),
                quoteName(index + 3));
      }
    }
    return null;
  }

  private String quoteName(int index) {
    return tokens.getToken(index).quoteValue("`");
  }

  private int translateCall(int index, StringBuilder sql) {
    String name = tokens.getToken(index).value();
    int endIndex = tokens.skipGroup(index + 1);
    if (name.equals("operator")) {
      sql.append(translateToken(index + 2));
    } else if (name.equals("pg_get_keywords")) {
      sql.append(name);
    } else if (name.equals("cast")) {
      int asIndex = index + 2;
      while (asIndex < endIndex && !tokens.hasKeywords(asIndex, "as")) {
        asIndex = tokens.skipGroup(asIndex);
      }
      String operandSql = isolateSubquery(translateRange(index + 2, asIndex));
      String function =
          CatalogFunctions.TEXT_TYPE_NAMES.contains(tokens.getKeyword(asIndex + 1))
              ? conversions.findFunction(index + 2, asIndex)
              : null;
      sql.append('(').append(function == null ? "" : function);
      sql.append('(').append(operandSql).append(')');
      appendCast(asIndex + 1, sql);
      sql.append(')');
    } else if (KEYWORDS_BEFORE_PARENTHESIS.contains(name)
        || BUILT_IN_FUNCTIONS.contains(name)
        || functionNames.contains(name)) {
      appendGroup(index + 1, name + "(", ")", sql);
    } else {
      throw SystemCatalog.createUnsupported("no such function: " + name);
    }
    return endIndex;
  }

  private int appendGroup(int index, String prefix, String suffix, StringBuilder sql) {
    int endIndex = tokens.skipGroup(index);
    if (!tokens.hasKeywords(endIndex - 1, tokens.hasKeywords(index, "(") ? ")" : "]")) {
      throw SqlState.SYNTAX_ERROR.createError("a parenthesis or bracket is not closed");
    }
    sql.append(prefix)
        .append(isolateSubquery(translateRange(index + 1, endIndex - 1)))
        .append(suffix);
    return endIndex;
  }

  /**
   * SQLite merges a subquery into its parent by copying a column's expression for each use, which
   * takes exponential memory. It does not merge one that has {@code OFFSET}.
   */
  private static String isolateSubquery(String sql) {
    return SUBQUERY_START.matcher(sql).lookingAt()
        ? "SELECT * FROM (" + sql + ") LIMIT -1 OFFSET 0"
        : sql;
  }

  private String translateEmptySelect(int startIndex) {
    return EmptyCatalogs.listColumnNames(tokens, startIndex).stream()
        .map(name -> "NULL AS " + name.quoteValue("`"))
        .collect(Collectors.joining(", ", "SELECT ", " WHERE 0"));
  }

  private int appendCast(int typeIndex, StringBuilder sql) {
    if (tokens.hasKeywords(typeIndex + 1, "[", "]")) {
      return typeIndex + 3;
    }
    sql.append("-> ").append(tokens.getToken(typeIndex).quoteValue("'"));
    return tokens.hasKeywords(typeIndex + 1, "(") ? tokens.skipGroup(typeIndex + 1) : typeIndex + 1;
  }

  private String translateToken(int index) {
    Token token = tokens.getToken(index);
    boolean followsNameIntroducer =
        tokens.hasKeywords(index - 1, "as") || tokens.hasKeywords(index - 1, ".");
    // SQLite would read an unknown name in double quotes as text.
    if (token.kind() == Token.Kind.QUOTED_NAME || (token.isName() && followsNameIntroducer)) {
      return token.quoteValue("`");
    }
    String replacement = REPLACEMENTS.get(token.getKeyword());
    if (replacement != null) {
      return replacement;
    }
    if (token.kind() == Token.Kind.SYMBOL && !SYMBOLS.contains(token.value())) {
      throw SystemCatalog.createUnsupported("no such operator: " + token.value());
    }
    return switch (token.kind()) {
      case STRING -> token.quoteValue("'");
      case PARAMETER -> "?" + token.value();
      default -> token.value();
    };
  }
}
