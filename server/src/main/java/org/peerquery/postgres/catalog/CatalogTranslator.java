package org.peerquery.postgres.catalog;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerquery.postgres.syntax.Token;
import org.peerquery.postgres.syntax.TokenList;

/**
 * Translates a query on the system catalogs to SQLite's SQL, and derives the type of each
 * expression. It refuses every construct and operand type that it does not list, and writes all
 * names anew, so a client reaches no other feature of SQLite (journal/catalog-types.md).
 */
final class CatalogTranslator {
  private static final Set<String> SET_OPERATORS = splitWords("union except intersect");

  /** The keywords that are no alias unless {@code AS} precedes them. */
  private static final Set<String> RESERVED_WORDS =
      splitWords(
          """
          from where group having order limit offset union except intersect on using join inner
          left right full cross natural window for fetch into with""");

  /** A {@code SELECT} in SQLite's SQL. The {@code sql} of each column is its name there. */
  record Query(String sql, List<Operand> columns) {}

  /** An entry of a select list, with its size for {@link TokenCursor#addExpansion}. */
  private record Output(Operand value, int tokenCount) {}

  /** A query before its {@code ORDER BY}, which can use {@code outputs} and {@code scope}. */
  private record Body(String sql, List<Output> outputs, Scope scope) {}

  final TokenCursor cursor;
  final Map<String, List<Operand>> columnsByTable;
  final CatalogFunctions functions;
  final List<@Nullable Object> parameters;
  private int tableCount;

  CatalogTranslator(
      TokenList tokens,
      List<@Nullable Object> parameters,
      Map<String, List<Operand>> columnsByTable,
      CatalogFunctions functions) {
    this.cursor = new TokenCursor(removeQualifiers(tokens));
    this.parameters = parameters;
    this.columnsByTable = columnsByTable;
    this.functions = functions;
  }

  static Set<String> splitWords(String text) {
    return Set.of(text.split("\\s+"));
  }

  /** Returns the statement, with each column in the form that the client receives. */
  Query translateStatement() {
    Query query = readQuery(Scope.EMPTY);
    if (cursor.getToken().kind() != Token.Kind.END) {
      throw cursor.createSyntaxError();
    }
    List<Operand> columns =
        query.columns().stream()
            .map(
                column ->
                    column.type().getResultType() == CatalogType.TEXT.getResultType()
                        ? column.castTo(CatalogType.TEXT)
                        : column)
            .toList();
    return new Query("SELECT " + Operand.joinSql(columns) + " FROM (" + query.sql() + ")", columns);
  }

  /** Returns whether a query in parentheses is next. */
  boolean hasSubquery() {
    return cursor.hasKeywords("(", "select") || cursor.hasKeywords("(", "values");
  }

  /** Reads a query in parentheses. */
  Query readSubquery(Scope outer) {
    Query query = cursor.readParenthesized(() -> readQuery(outer));
    return new Query(query.sql(), query.columns().stream().map(Operand::resolveLiteral).toList());
  }

  String createTableName() {
    return "t" + ++tableCount;
  }

  @Nullable String readAlias() {
    boolean hasAlias =
        cursor.skipKeywords("as")
            || (cursor.getToken().isName() && !RESERVED_WORDS.contains(cursor.getKeyword()));
    return hasAlias ? cursor.readName() : null;
  }

  /** Removes each {@code pg_catalog.}, which is on every search path. */
  private static TokenList removeQualifiers(TokenList tokens) {
    return new TokenList(
        tokens.sql(),
        IntStream.range(0, tokens.tokens().size())
            .filter(index -> !isQualifier(tokens, index) && !isQualifier(tokens, index - 1))
            .mapToObj(tokens::getToken)
            .toList());
  }

  private static boolean isQualifier(TokenList tokens, int index) {
    return tokens.getToken(index).value().equals("pg_catalog")
        && tokens.hasKeywords(index + 1, ".");
  }

  private Query readQuery(Scope outer) {
    return cursor.readNested(
        () -> {
          int endIndex = findKeyword(Set.of());
          if (!EmptyCatalogs.isEmptySelect(cursor.tokens, cursor.index, endIndex, 0)) {
            return readOrderAndLimit(readSetOperation(outer), outer);
          }
          List<Operand> nulls =
              EmptyCatalogs.listColumnNames(cursor.tokens, cursor.index).stream()
                  .map(name -> new Operand("NULL", CatalogType.NULL, name.value()))
                  .toList();
          cursor.index = endIndex;
          return createQuery("SELECT " + formatSelectList(nulls) + " WHERE 0", nulls);
        });
  }

  /** Returns the index of the next of {@code keywords} in this query, or of the query's end. */
  private int findKeyword(Set<String> keywords) {
    TokenList tokens = cursor.tokens;
    int index = cursor.index;
    while (index < tokens.tokens().size()
        && !tokens.hasKeywords(index, ")")
        && (!keywords.contains(tokens.getKeyword(index))
            || Set.of(".", "as", "distinct").contains(tokens.getKeyword(index - 1)))) {
      index = tokens.skipGroup(index);
    }
    return index;
  }

  private Body readSetOperation(Scope outer) {
    Body first = readSetOperand(outer);
    List<Query> branches = new ArrayList<>(List.of(createQuery(first)));
    List<String> operators = new ArrayList<>();
    while (SET_OPERATORS.contains(cursor.getKeyword())) {
      operators.add(cursor.readToken().value() + (cursor.skipKeywords("all") ? " all" : ""));
      branches.add(createQuery(readSetOperand(outer)));
    }
    if (operators.contains("intersect") && Set.copyOf(operators).size() > 1) {
      throw SystemCatalog.createUnsupported("INTERSECT beside UNION or EXCEPT needs parentheses");
    }
    return operators.isEmpty() ? first : combineBranches(branches, operators, outer);
  }

  private Body readSetOperand(Scope outer) {
    if (cursor.hasKeywords("(")) {
      return combineBranches(List.of(readSubquery(outer)), List.of(), outer);
    }
    if (cursor.hasKeywords("with")) {
      throw SystemCatalog.createUnsupported("'with' is not available");
    }
    if (!cursor.skipKeywords("values")) {
      return readSelect(outer);
    }
    List<Query> rows = cursor.readList(() -> readRow(outer));
    return combineBranches(rows, rows.stream().skip(1).map(_ -> "union all").toList(), outer);
  }

  private Query readRow(Scope outer) {
    List<Operand> cells = new ExpressionTranslator(this, outer).readParenthesizedList();
    return createQuery(
        "SELECT " + formatSelectList(cells),
        IntStream.range(0, cells.size())
            .mapToObj(index -> cells.get(index).withName("column" + (index + 1)))
            .toList());
  }

  /** Converts the columns of {@code branches} to their common types. */
  private static Body combineBranches(List<Query> branches, List<String> operators, Scope outer) {
    int columnCount = branches.getFirst().columns().size();
    if (branches.stream().anyMatch(branch -> branch.columns().size() != columnCount)) {
      throw SystemCatalog.createUnsupported("the queries differ in their number of columns");
    }
    List<List<Operand>> columns =
        IntStream.range(0, columnCount)
            .mapToObj(index -> branches.stream().map(each -> each.columns().get(index)).toList())
            .map(Operand::convertToCommonType)
            .toList();
    StringBuilder sql = new StringBuilder();
    for (int index = 0; index < branches.size(); index++) {
      int branchIndex = index;
      sql.append(index == 0 ? "" : " " + operators.get(index - 1) + " ")
          .append("SELECT ")
          .append(formatSelectList(columns.stream().map(each -> each.get(branchIndex)).toList()))
          .append(" FROM (" + branches.get(index).sql() + ")");
    }
    return new Body(
        sql.toString(),
        columns.stream().map(column -> new Output(column.getFirst(), 1)).toList(),
        new Scope(List.of(), outer));
  }

  private Body readSelect(Scope outer) {
    cursor.requireKeywords("select");
    String quantifier =
        !cursor.skipKeywords("all") && cursor.skipKeywords("distinct") ? "DISTINCT " : "";
    // The select list needs the columns of FROM, which follows it.
    int listIndex = cursor.index;
    int fromIndex = findKeyword(splitWords("from union except intersect"));
    FromTranslator from = new FromTranslator(this, outer);
    cursor.index = fromIndex;
    boolean hasFrom = cursor.skipKeywords("from");
    Scope scope = hasFrom ? from.readTables() : new Scope(List.of(), outer);
    int fromEndIndex = cursor.index;
    cursor.index = listIndex;
    List<Output> outputs =
        cursor.readList(() -> readOutputs(scope, from)).stream().flatMap(List::stream).toList();
    if (hasFrom) {
      cursor.requireKeywords("from");
      cursor.index = fromEndIndex;
    }
    StringBuilder sql = new StringBuilder("SELECT " + quantifier);
    sql.append(formatSelectList(outputs.stream().map(Output::value).toList()));
    sql.append(from.formatClause());
    ExpressionTranslator expressions = new ExpressionTranslator(this, scope);
    if (cursor.skipKeywords("where")) {
      sql.append(" WHERE ").append(expressions.readCondition().sql());
    }
    if (cursor.skipKeywords("group", "by")) {
      List<String> keys = cursor.readList(() -> readKey(outputs, scope, scope.listColumns(null)));
      sql.append(" GROUP BY ").append(String.join(", ", keys));
    }
    if (cursor.skipKeywords("having")) {
      sql.append(" HAVING ").append(expressions.readCondition().sql());
    }
    return new Body(sql.toString(), outputs, scope);
  }

  private List<Output> readOutputs(Scope scope, FromTranslator from) {
    int startCount = cursor.getExpandedTokenCount();
    boolean isQualifiedWildcard = cursor.tokens.hasKeywords(cursor.index + 1, ".", "*");
    if (isQualifiedWildcard || cursor.hasKeywords("*")) {
      List<Operand> columns = scope.listColumns(isQualifiedWildcard ? cursor.readName() : null);
      if (columns.isEmpty()) {
        throw cursor.createSyntaxError();
      }
      cursor.index += isQualifiedWildcard ? 2 : 1;
      cursor.addExpansion(columns.size());
      return columns.stream().map(column -> new Output(column, 1)).toList();
    }
    Operand value =
        cursor.skipKeywords("generate_subscripts")
            ? from.readSubscripts(scope)
            : new ExpressionTranslator(this, scope).readExpression();
    String alias = readAlias();
    return List.of(
        new Output(
            alias == null ? value : value.withName(alias),
            cursor.getExpandedTokenCount() - startCount));
  }

  /**
   * Reads an entry of {@code GROUP BY} or {@code ORDER BY}: the number of an output, the name of
   * one that none of {@code preferredColumns} has, or an expression.
   */
  private String readKey(List<Output> outputs, Scope scope, List<Operand> preferredColumns) {
    int parenthesisCount = 0;
    while (cursor.tokens.hasKeywords(cursor.index + parenthesisCount, "(")) {
      parenthesisCount++;
    }
    Token token = cursor.tokens.getToken(cursor.index + parenthesisCount);
    int endIndex = cursor.index + 2 * parenthesisCount + 1;
    String next = cursor.tokens.getKeyword(endIndex);
    boolean isSingleToken =
        cursor.tokens.skipGroup(cursor.index) == endIndex
            && (Set.of("", ",", ")", "asc", "desc", "nulls").contains(next)
                || RESERVED_WORDS.contains(next));
    for (int index = 0; isSingleToken && index < outputs.size(); index++) {
      Output output = outputs.get(index);
      if (token.kind() == Token.Kind.NUMBER
          ? token.value().equals(Integer.toString(index + 1))
          : token.isName()
              && token.value().equals(output.value().name())
              && preferredColumns.stream().noneMatch(each -> each.name().equals(token.value()))) {
        var _ = output.value().requireComparable();
        cursor.index = endIndex;
        cursor.addExpansion(output.tokenCount());
        return Integer.toString(index + 1);
      }
    }
    if (isSingleToken && token.kind() == Token.Kind.NUMBER) {
      throw SystemCatalog.createUnsupported("no such column number: " + token.value());
    }
    Operand key = new ExpressionTranslator(this, scope).readExpression().requireComparable();
    // SQLite would read a bare constant as a column number.
    return "coalesce(" + key.sql() + ", NULL)";
  }

  /** Reads the direction of a sort key. PostgreSQL's NULL is the greatest value. */
  String readDirection() {
    boolean isDescending = !cursor.skipKeywords("asc") && cursor.skipKeywords("desc");
    boolean hasNullsFirst =
        cursor.skipKeywords("nulls", "first")
            || (!cursor.skipKeywords("nulls", "last") && isDescending);
    return (isDescending ? " DESC" : "") + (hasNullsFirst ? " NULLS FIRST" : " NULLS LAST");
  }

  private Query readOrderAndLimit(Body body, Scope outer) {
    String order = "";
    if (cursor.skipKeywords("order", "by")) {
      List<String> keys =
          cursor.readList(() -> readKey(body.outputs(), body.scope(), List.of()) + readDirection());
      order = " ORDER BY " + String.join(", ", keys);
    }
    String offset = readRowCount("offset", "0", outer);
    String limit = cursor.skipKeywords("limit", "all") ? "-1" : readRowCount("limit", "-1", outer);
    offset = readRowCount("offset", offset, outer);
    // SQLite merges a subquery without OFFSET into its parent by copying a column's expression for
    // each use, which takes exponential memory.
    return new Query(
        body.sql() + order + " LIMIT " + limit + " OFFSET " + offset, createQuery(body).columns());
  }

  private String readRowCount(String keyword, String defaultSql, Scope outer) {
    if (!cursor.skipKeywords(keyword)) {
      return defaultSql;
    }
    Operand count = new ExpressionTranslator(this, outer).readExpression();
    return "coalesce(" + count.convertTo(CatalogType.BIGINT).sql() + ", " + defaultSql + ")";
  }

  private static Query createQuery(Body body) {
    return createQuery(body.sql(), body.outputs().stream().map(Output::value).toList());
  }

  private static Query createQuery(String sql, List<Operand> values) {
    return new Query(
        sql,
        IntStream.range(0, values.size())
            .mapToObj(
                index ->
                    new Operand("c" + index, values.get(index).type(), values.get(index).name()))
            .toList());
  }

  private static String formatSelectList(List<Operand> values) {
    return IntStream.range(0, values.size())
        .mapToObj(index -> values.get(index).sql() + " AS c" + index)
        .collect(Collectors.joining(", "));
  }
}
