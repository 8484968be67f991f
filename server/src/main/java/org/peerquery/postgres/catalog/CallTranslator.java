package org.peerquery.postgres.catalog;

import java.util.List;
import java.util.Set;

/** Translates a call of a function, an aggregate or a window function. */
record CallTranslator(CatalogTranslator queries, ExpressionTranslator expressions) {
  private static final Set<String> AGGREGATES =
      CatalogTranslator.splitWords("count sum min max string_agg rank dense_rank row_number");

  /** Reads the call from the parenthesis after {@code name}. */
  Operand readCall(String name) {
    if (AGGREGATES.contains(name)) {
      return readAggregate(name);
    }
    List<Operand> arguments =
        queries.cursor.skipKeywords("(", ")") ? List.of() : expressions.readParenthesizedList();
    if ((name.equals("coalesce") || name.equals("nullif")) && !arguments.isEmpty()) {
      List<Operand> values = Operand.convertToCommonType(arguments);
      // SQLite's coalesce needs two arguments.
      String sql = Operand.joinSql(values) + (name.equals("coalesce") ? ", NULL" : "");
      CatalogType type = values.getFirst().type();
      boolean comparesOids = name.equals("nullif") && type.isObjectId();
      return new Operand(name + "(" + sql + ")", comparesOids ? CatalogType.OID : type);
    }
    return queries.functions.createCall(name, arguments);
  }

  private Operand readAggregate(String name) {
    TokenCursor cursor = queries.cursor;
    cursor.requireKeywords("(");
    String quantifier = cursor.skipKeywords("distinct") ? "DISTINCT " : "";
    List<Operand> arguments =
        cursor.skipKeywords("*") || cursor.hasKeywords(")")
            ? List.of()
            : cursor.readList(() -> expressions.readExpression().resolveLiteral());
    StringBuilder sql = new StringBuilder(name + "(" + quantifier);
    sql.append(Operand.joinSql(arguments)).append(readOrder()).append(')');
    cursor.requireKeywords(")");
    if (cursor.skipKeywords("filter", "(", "where")) {
      sql.append(" FILTER (WHERE ").append(expressions.readCondition().sql()).append(')');
      cursor.requireKeywords(")");
    }
    if (cursor.skipKeywords("over", "(")) {
      sql.append(" OVER (");
      if (cursor.skipKeywords("partition", "by")) {
        sql.append("PARTITION BY ")
            .append(Operand.joinSql(cursor.readList(expressions::readExpression)));
      }
      sql.append(readOrder()).append(')');
      cursor.requireKeywords(")");
    }
    return new Operand(sql.toString(), getAggregateType(name, arguments));
  }

  private String readOrder() {
    return queries.cursor.skipKeywords("order", "by")
        ? " ORDER BY " + String.join(", ", queries.cursor.readList(this::readSortKey))
        : "";
  }

  private String readSortKey() {
    return expressions.readExpression().requireComparable().sql() + queries.readDirection();
  }

  private static CatalogType getAggregateType(String name, List<Operand> arguments) {
    CatalogType type = Operand.findCommonType(arguments);
    boolean isSupported =
        switch (name) {
          // The sum of bigint values is a decimal.
          case "sum" -> type == CatalogType.INTEGER || type == CatalogType.NULL;
          case "min", "max" ->
              arguments.size() == 1 && (type.isInteger() || type.convertsTo(CatalogType.TEXT));
          case "string_agg" -> type.convertsTo(CatalogType.TEXT);
          default -> true;
        };
    if (!isSupported) {
      throw CatalogFunctions.createUnknownFunction(name, arguments);
    }
    return switch (name) {
      case "min", "max", "string_agg" ->
          type.isText() ? CatalogType.TEXT : type.isObjectId() ? CatalogType.OID : type;
      default -> CatalogType.BIGINT;
    };
  }
}
