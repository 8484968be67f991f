package org.peerquery.postgres.catalog;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.peerquery.postgres.protocol.PostgresException;

/** PostgreSQL's operators, for the operand types with which SQLite gives the same value. */
final class Operators {
  static final Set<String> COMPARISONS = CatalogTranslator.splitWords("= <> != < > <= >=");

  private Operators() {}

  static Operand applyOperator(String symbol, Operand left, Operand right) {
    if (COMPARISONS.contains(symbol)) {
      return compareOperands("(%s " + symbol + " %s)", List.of(left, right));
    }
    if (symbol.startsWith("!~")) {
      return negateCondition(applyOperator(symbol.substring(1), left, right));
    }
    return switch (symbol) {
      case "+", "-", "*", "/", "%" -> applyArithmetic(symbol, left, right);
      case "||" -> concatenateOperands(left, right);
      case "~", "~*", "~~", "~~*" ->
          Operand.createCall(
              ValueFunctions.MATCH,
              CatalogType.BOOLEAN,
              left.convertTo(CatalogType.TEXT),
              right.convertTo(CatalogType.TEXT),
              quoteSymbol(symbol));
      default -> throw createMismatch(symbol, left, right);
    };
  }

  /** Fills each {@code %s} of {@code template} with one of {@code operands}, in a common type. */
  static Operand compareOperands(String template, List<Operand> operands) {
    Object[] sqls = convertForComparison(operands).stream().map(Operand::sql).toArray();
    return new Operand(template.formatted(sqls), CatalogType.BOOLEAN);
  }

  /**
   * Converts {@code operands} so that the first can be compared with each other one. PostgreSQL
   * chooses a type for each pair, so this refuses pairs whose types would convert values
   * differently.
   */
  static List<Operand> convertForComparison(List<Operand> operands) {
    CatalogType common = Operand.findCommonType(operands);
    for (Operand other : operands.subList(1, operands.size())) {
      CatalogType type = Operand.findCommonType(List.of(operands.getFirst(), other));
      if (other.type() != CatalogType.NULL
          && type != common
          && type != CatalogType.NULL
          && !(type.isInteger() && type.isObjectId() == common.isObjectId())) {
        throw createMismatch("=", operands.getFirst(), other);
      }
    }
    return operands.stream().map(each -> each.convertTo(common).requireComparable()).toList();
  }

  static Operand negateCondition(Operand condition) {
    return new Operand(
        "(NOT " + condition.convertTo(CatalogType.BOOLEAN).sql() + ")", CatalogType.BOOLEAN);
  }

  static Operand testList(Operand value, List<Operand> candidates) {
    List<Operand> operands = new ArrayList<>(List.of(value));
    operands.addAll(candidates);
    return compareOperands("(%s IN (%s" + ", %s".repeat(candidates.size() - 1) + "))", operands);
  }

  /** {@code rows} is a query with the one column {@code column}. */
  static Operand testRows(Operand value, Operand column, String rows) {
    String escapedRows = rows.replace("%", "%%");
    return compareOperands(
        "(%s IN (SELECT %s FROM (" + escapedRows + ")))", List.of(value, column));
  }

  static Operand testArray(Operand value, Operand array) {
    CatalogType elementType =
        array.type().isUntyped() ? CatalogType.UNKNOWN : array.type().getElementType();
    CatalogType type = Operand.findCommonType(List.of(value, new Operand("", elementType)));
    return Operand.createCall(
        ValueFunctions.CONTAINS,
        CatalogType.BOOLEAN,
        array.convertTo(type.getArrayType()),
        value.convertTo(type));
  }

  private static Operand applyArithmetic(String symbol, Operand left, Operand right) {
    CatalogType common = left.type().findCommonType(right.type());
    if (!common.isInteger() && common != CatalogType.NULL) {
      throw createMismatch(symbol, left, right);
    }
    CatalogType type = common == CatalogType.INTEGER ? common : CatalogType.BIGINT;
    return Operand.createCall(
        ValueFunctions.CALCULATE, type, left.castTo(type), right.castTo(type), quoteSymbol(symbol));
  }

  private static Operand concatenateOperands(Operand left, Operand right) {
    if (left.type().isArray() || right.type().isArray()) {
      List<Operand> arrays = Operand.convertToCommonType(List.of(left, right));
      return Operand.createCall(
          ValueFunctions.CONCATENATE,
          arrays.getFirst().type(),
          arrays.getFirst(),
          arrays.getLast());
    }
    if (!left.type().convertsTo(CatalogType.TEXT) && !right.type().convertsTo(CatalogType.TEXT)) {
      throw createMismatch("||", left, right);
    }
    return new Operand(
        "("
            + left.castTo(CatalogType.TEXT).sql()
            + " || "
            + right.castTo(CatalogType.TEXT).sql()
            + ")",
        CatalogType.TEXT);
  }

  private static Operand quoteSymbol(String symbol) {
    return new Operand("'" + symbol + "'", CatalogType.TEXT);
  }

  private static PostgresException createMismatch(String symbol, Operand left, Operand right) {
    return SystemCatalog.createUnsupported(
        "no such operator: %s %s %s"
            .formatted(left.type().getSqlName(), symbol, right.type().getSqlName()));
  }
}
