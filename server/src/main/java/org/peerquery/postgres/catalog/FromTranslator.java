package org.peerquery.postgres.catalog;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Translates one {@code FROM} clause. */
final class FromTranslator {
  private static final Set<String> OUTER_JOINS = Set.of("left", "right", "full");

  /** A table or a join in SQLite's SQL. */
  private record Source(String sql, List<Scope.Column> columns) {}

  private final CatalogTranslator queries;
  private final TokenCursor cursor;
  private final Scope outer;
  private final List<String> sourceSqls = new ArrayList<>();

  /** The columns that the arguments of a table function can use. */
  private final List<Scope.Column> earlierColumns = new ArrayList<>();

  private boolean hasSubscripts;
  private boolean padsLeftSide;

  FromTranslator(CatalogTranslator queries, Scope outer) {
    this.queries = queries;
    this.cursor = queries.cursor;
    this.outer = outer;
  }

  Scope readTables() {
    List<Source> sources = cursor.readList(this::readJoin);
    // In SQLite, a comma has the precedence of JOIN.
    if (sources.size() > 1 && padsLeftSide) {
      throw SystemCatalog.createUnsupported(
          "write CROSS JOIN for a comma beside RIGHT or FULL JOIN");
    }
    sources.forEach(source -> sourceSqls.add(source.sql()));
    return new Scope(sources.stream().flatMap(each -> each.columns().stream()).toList(), outer);
  }

  /** Translates a selected {@code generate_subscripts(array, 1)} to a join with the elements. */
  Operand readSubscripts(Scope scope) {
    List<Operand> arguments = new ExpressionTranslator(queries, scope).readParenthesizedList();
    if (hasSubscripts
        || arguments.size() != 2
        || !arguments.getFirst().type().isArray()
        || !arguments.getLast().sql().equals("1")) {
      throw SystemCatalog.createUnsupported(
          "a query can have one generate_subscripts, with an array and the dimension 1");
    }
    hasSubscripts = true;
    String name = queries.createTableName();
    sourceSqls.add("json_each(" + arguments.getFirst().sql() + ") " + name);
    return new Operand("(" + name + ".key + 1)", CatalogType.INTEGER, "generate_subscripts");
  }

  String formatClause() {
    return sourceSqls.isEmpty() ? "" : " FROM " + String.join(", ", sourceSqls);
  }

  private Source readJoin() {
    Source left = readTable();
    while (true) {
      String kind = cursor.getKeyword();
      if (OUTER_JOINS.contains(kind) || kind.equals("inner") || kind.equals("cross")) {
        cursor.index += cursor.hasKeywords(kind, "outer") ? 2 : 1;
      } else if (!kind.equals("join")) {
        return left;
      }
      cursor.requireKeywords("join");
      padsLeftSide |= kind.equals("right") || kind.equals("full");
      Source right = readTable();
      Source join =
          new Source(
              left.sql() + " " + (OUTER_JOINS.contains(kind) ? kind : "") + " JOIN " + right.sql(),
              Stream.concat(left.columns().stream(), right.columns().stream()).toList());
      if (cursor.skipKeywords("using")) {
        left = readUsing(join, left, right);
      } else {
        left = kind.equals("cross") ? join : readOn(join);
      }
    }
  }

  private Source readOn(Source join) {
    cursor.requireKeywords("on");
    Operand condition =
        new ExpressionTranslator(queries, new Scope(join.columns(), outer)).readCondition();
    return new Source(join.sql() + " ON " + condition.sql(), join.columns());
  }

  private Source readUsing(Source join, Source left, Source right) {
    List<String> names = cursor.readParenthesized(() -> cursor.readList(cursor::readName));
    List<Scope.Column> columns = new ArrayList<>();
    List<String> conditions = new ArrayList<>();
    for (String name : names) {
      List<Operand> sides =
          Operand.convertToCommonType(
              Stream.of(left, right)
                  .map(side -> new Scope(side.columns(), null).getColumn(null, name))
                  .toList());
      conditions.add(sides.getFirst().sql() + " = " + sides.getLast().sql());
      String sql = "coalesce(" + Operand.joinSql(sides) + ")";
      columns.add(new Scope.Column("", new Operand(sql, sides.getFirst().type(), name), false));
    }
    for (Scope.Column column : join.columns()) {
      boolean isHidden = column.needsQualifier() || names.contains(column.value().name());
      columns.add(new Scope.Column(column.tableAlias(), column.value(), isHidden));
    }
    return new Source(join.sql() + " ON " + String.join(" AND ", conditions), columns);
  }

  private Source readTable() {
    String sqlName = queries.createTableName();
    if (queries.hasSubquery()) {
      CatalogTranslator.Query query = queries.readSubquery(outer);
      return readAliases("(" + query.sql() + ")", sqlName, "", query.columns());
    }
    if (cursor.hasKeywords("(")) {
      Source join = cursor.readNested(() -> cursor.readParenthesized(this::readJoin));
      return new Source("(" + join.sql() + ")", join.columns());
    }
    String name = cursor.readName();
    if (name.equals("unnest") || name.equals("generate_series")) {
      return readTableFunction(name, sqlName);
    }
    String qualifiedName = name;
    if (cursor.skipKeywords(".")) {
      name = cursor.readName();
      qualifiedName += "." + name;
    } else if (name.equals("pg_get_keywords")) {
      cursor.requireKeywords("(", ")");
    }
    List<Operand> columns = queries.columnsByTable.get(qualifiedName);
    if (columns == null) {
      throw SystemCatalog.createUnsupported("the table '" + qualifiedName + "' is not available");
    }
    return readAliases(qualifiedName, sqlName, name, columns);
  }

  private Source readTableFunction(String function, String sqlName) {
    List<Operand> arguments =
        new ExpressionTranslator(queries, new Scope(List.copyOf(earlierColumns), outer))
            .readParenthesizedList();
    Operand array;
    if (function.equals("generate_series")) {
      array = queries.functions.createCall(ValueFunctions.SERIES, arguments);
    } else if (arguments.size() == 1) {
      array = arguments.getFirst();
    } else {
      throw SystemCatalog.createUnsupported("unnest takes one array");
    }
    boolean hasOrdinality = cursor.skipKeywords("with", "ordinality");
    String alias = queries.readAlias();
    String name = alias == null ? function : alias;
    CatalogType type =
        array.type() == CatalogType.NULL ? array.type() : array.type().getElementType();
    List<Operand> columns = new ArrayList<>(List.of(new Operand(sqlName + ".value", type, name)));
    if (hasOrdinality) {
      columns.add(new Operand("(" + sqlName + ".key + 1)", CatalogType.BIGINT, "ordinality"));
    }
    return readColumnAliases("json_each(" + array.sql() + ") " + sqlName, name, columns);
  }

  private Source readAliases(String sql, String sqlName, String name, List<Operand> columns) {
    String alias = queries.readAlias();
    return readColumnAliases(
        sql + " " + sqlName,
        alias == null ? name : alias,
        columns.stream()
            .map(column -> new Operand(sqlName + "." + column.sql(), column.type(), column.name()))
            .toList());
  }

  private Source readColumnAliases(String sql, String alias, List<Operand> values) {
    List<String> names =
        cursor.hasKeywords("(")
            ? cursor.readParenthesized(() -> cursor.readList(cursor::readName))
            : List.of();
    List<Scope.Column> columns = new ArrayList<>();
    for (Operand value : values) {
      int index = columns.size();
      columns.add(
          new Scope.Column(
              alias, index < names.size() ? value.withName(names.get(index)) : value, false));
    }
    earlierColumns.addAll(columns);
    return new Source(sql, columns);
  }
}
