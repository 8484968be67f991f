package org.peerquery.postgres.catalog;

import java.util.List;
import java.util.stream.Collectors;

/**
 * An expression in SQLite's SQL, which needs no further parentheses.
 *
 * @param name the name that PostgreSQL gives it in a select list
 */
record Operand(String sql, CatalogType type, String name) {
  static final String DEFAULT_NAME = "?column?";

  Operand(String sql, CatalogType type) {
    this(sql, type, DEFAULT_NAME);
  }

  static Operand createCall(String function, CatalogType type, Operand... arguments) {
    return new Operand(function + "(" + joinSql(List.of(arguments)) + ")", type);
  }

  static String joinSql(List<Operand> operands) {
    return operands.stream().map(Operand::sql).collect(Collectors.joining(", "));
  }

  /** Returns the type to which all {@code operands} convert, which is text for literals alone. */
  static CatalogType findCommonType(List<Operand> operands) {
    CatalogType type =
        operands.stream().map(Operand::type).reduce(CatalogType.NULL, CatalogType::findCommonType);
    if (type == CatalogType.NUMERIC && operands.size() > 1) {
      throw SystemCatalog.createUnsupported("a decimal can only be selected or cast");
    }
    return type == CatalogType.UNKNOWN ? CatalogType.TEXT : type;
  }

  static List<Operand> convertToCommonType(List<Operand> operands) {
    CatalogType type = findCommonType(operands);
    return operands.stream().map(operand -> operand.convertTo(type)).toList();
  }

  Operand withName(String newName) {
    return new Operand(sql, type, newName);
  }

  /** Gives a quoted literal the type text, as PostgreSQL does where nothing else decides. */
  Operand resolveLiteral() {
    return type == CatalogType.UNKNOWN ? convertTo(CatalogType.TEXT) : this;
  }

  /** Refuses a value whose order in SQLite differs from that in PostgreSQL. */
  Operand requireComparable() {
    if (type.isArray() || type == CatalogType.NUMERIC) {
      throw SystemCatalog.createUnsupported("cannot compare values of type " + type.getSqlName());
    }
    return this;
  }

  Operand convertTo(CatalogType target) {
    if (!type.convertsTo(target)) {
      throw SystemCatalog.createUnsupported(
          "expected " + target.getSqlName() + ", but got " + type.getSqlName());
    }
    return castTo(target);
  }

  Operand castTo(CatalogType target) {
    if (!type.castsTo(target)) {
      throw SystemCatalog.createUnsupported(
          "cannot cast " + type.getSqlName() + " to " + target.getSqlName());
    }
    boolean keepsValue =
        type == target
            || type == CatalogType.NULL
            || (target == CatalogType.TEXT && (type.isText() || type.isUntyped()))
            || (type.isInteger() && target == CatalogType.BIGINT)
            || (type.isObjectId() && target.isObjectId());
    return new Operand(
        keepsValue
            ? sql
            : "%s(%s, '%s', '%s')".formatted(ValueFunctions.CAST, sql, type.name(), target.name()),
        target,
        name);
  }
}
