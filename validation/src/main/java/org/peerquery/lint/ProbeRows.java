package org.peerquery.lint;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Functions;
import org.peerquery.logic.Templates;
import org.peerquery.model.Condition;
import org.peerquery.model.Conditions;
import org.peerquery.model.Expression;
import org.peerquery.model.Expression.ColumnRef;
import org.peerquery.model.Fraction;
import org.peerquery.model.Layout;
import org.peerquery.model.Row;
import org.peerquery.model.Select;
import org.peerquery.model.ValueFunction;
import org.peerquery.model.ValueType;
import org.peerquery.model.Values;

/**
 * Invents one source row for each table of a rule, such that the rule's joins, filters and
 * conversions are likely to accept them. Each free value is unique, so it can be traced.
 */
final class ProbeRows {
  private final Select select;
  private final Layout layout;
  private final int codeIndex;
  private final Map<ColumnRef, Object> cells = new HashMap<>();
  private final Map<Object, ColumnRef> markerColumns = new HashMap<>();
  private final Map<ColumnRef, Set<ColumnRef>> equatedColumns = new HashMap<>();
  private int markerCount;

  /** Each code list gets its input number {@code codeIndex}, counted around the list. */
  ProbeRows(Select select, Layout layout, int codeIndex) {
    this.select = select;
    this.layout = layout;
    this.codeIndex = codeIndex;
    List<Condition> conjuncts = Conditions.listConjuncts(select);
    for (Condition conjunct : conjuncts) {
      if (conjunct instanceof Condition.Equal(ColumnRef left, ColumnRef right)) {
        Set<ColumnRef> merged = new HashSet<>(getEquatedColumns(left));
        merged.addAll(getEquatedColumns(right));
        merged.forEach(column -> equatedColumns.put(column, merged));
      }
    }
    conjuncts.forEach(this::satisfyCondition);
    for (Expression output : select.outputs()) {
      if (output instanceof Expression.Call) {
        assignExpression(output, null);
      }
    }
  }

  /** Returns the rows of each table of the layout. */
  Map<Integer, Set<Row>> createTables() {
    Map<Integer, Set<Row>> tables = new HashMap<>();
    for (int fromIndex = 0; fromIndex < select.from().size(); fromIndex++) {
      @Nullable Object[] row =
          new Object[Selects.getTable(select, layout, fromIndex).columns().size()];
      for (int columnIndex = 0; columnIndex < row.length; columnIndex++) {
        ColumnRef column = new ColumnRef(fromIndex, columnIndex);
        if (!cells.containsKey(column)) {
          assignColumn(column, createMarker(Selects.getColumn(select, layout, column).type()));
        }
        row[columnIndex] = cells.get(column);
      }
      tables
          .computeIfAbsent(select.from().get(fromIndex).tableIndex(), _ -> new LinkedHashSet<>())
          .add(new Row(row));
    }
    return tables;
  }

  /** Returns the column that holds {@code value}, or null if none does. */
  @Nullable ColumnRef findColumn(Object value) {
    return markerColumns.get(value);
  }

  private Set<ColumnRef> getEquatedColumns(ColumnRef column) {
    return equatedColumns.getOrDefault(column, Set.of(column));
  }

  private void assignColumn(ColumnRef column, Object value) {
    if (!cells.containsKey(column)) {
      getEquatedColumns(column).forEach(equated -> cells.put(equated, value));
      markerColumns.putIfAbsent(value, column);
    }
  }

  private void satisfyCondition(Condition condition) {
    switch (condition) {
      case Condition.And and -> and.operands().forEach(this::satisfyCondition);
      case Condition.Or or -> or.operands().stream().limit(1).forEach(this::satisfyCondition);
      case Condition.In in ->
          assignExpression(in.operand(), in.values().get(codeIndex % in.values().size()));
      case Condition.Like like ->
          assignExpression(
              like.operand(),
              like.pattern().replace("\\", "").replace("%", (String) createMarker(ValueType.TEXT)));
      case Condition.Compare compare -> {
        switch (compare.operator()) {
          case EQUAL, LESS_OR_EQUAL, GREATER_OR_EQUAL ->
              assignExpression(compare.operand(), compare.value());
          case LESS -> assignExpression(compare.operand(), shiftValue(compare.value(), -1));
          case GREATER -> assignExpression(compare.operand(), shiftValue(compare.value(), 1));
          case NOT_EQUAL -> {}
        }
      }
      case Condition.Equal _, Condition.NotNull _, Condition.Not _ -> {}
    }
  }

  private static @Nullable Object shiftValue(Object value, int direction) {
    return switch (value) {
      case LocalDate date -> date.plusDays(direction);
      case Fraction fraction -> shiftValue(fraction.roundDigits(RoundingMode.HALF_EVEN), direction);
      case Number _ ->
          Values.normalizeNumber(Values.toDecimal(value).add(BigDecimal.valueOf(direction)));
      default -> null;
    };
  }

  /**
   * Assigns the columns of {@code expression} so that it is {@code result}, or else is not NULL.
   */
  private void assignExpression(Expression expression, @Nullable Object result) {
    if (expression instanceof ColumnRef column && result != null) {
      assignColumn(column, result);
    } else if (expression instanceof Expression.Call call) {
      Object argument = call.arguments().size() == 1 ? findArgument(call.function(), result) : null;
      call.arguments().forEach(operand -> assignExpression(operand, argument));
    }
  }

  private @Nullable Object findArgument(ValueFunction function, @Nullable Object result) {
    if (function instanceof ValueFunction.CodeList(List<ValueFunction.Code> codes, var _)) {
      return codes.get(codeIndex % codes.size()).input();
    }
    if (function instanceof ValueFunction.ParseText(List<String> segments, int placeholderIndex)) {
      return Templates.formatText(
          segments,
          IntStream.range(0, segments.size() - 1)
              .mapToObj(
                  index ->
                      index == placeholderIndex && result != null
                          ? result
                          : createMarker(ValueType.TEXT))
              .toList());
    }
    Object expected =
        result != null
            ? result
            : switch (function) {
              case ValueFunction.Cast cast when cast.from() == ValueType.TEXT ->
                  createMarker(cast.to());
              case ValueFunction.Arithmetic arithmetic
                  when arithmetic.operator() == ValueFunction.ArithmeticOperator.DIVIDE ->
                  createMarker(ValueType.INTEGER);
              default -> null;
            };
    ValueFunction inverse = Functions.getInverse(function);
    return expected == null || inverse == null
        ? expected
        : Functions.applyFunction(inverse, List.of(expected));
  }

  /**
   * Numbers and dates lie around the year 1800, which the usual range filters of later rules
   * accept.
   */
  private Object createMarker(ValueType type) {
    markerCount++;
    return switch (type) {
      case TEXT -> "value" + markerCount;
      case INTEGER, DECIMAL -> 1800L + markerCount;
      case DATE -> LocalDate.of(1800, 1, 1).plusDays(markerCount);
      case BOOLEAN -> true;
    };
  }
}
