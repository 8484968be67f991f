package org.peerquery.lint;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Functions;
import org.peerquery.model.Condition;
import org.peerquery.model.Condition.ComparisonOperator;
import org.peerquery.model.Conditions;
import org.peerquery.model.Expression;
import org.peerquery.model.Expression.ColumnRef;
import org.peerquery.model.Layout;
import org.peerquery.model.Row;
import org.peerquery.model.Select;
import org.peerquery.model.Table;
import org.peerquery.model.ValueFunction;

/**
 * What a rule does to the literals in the code columns of one source row, so that rows with {@code
 * property_id = 7} and {@code property_id = 8} count as separate columns. Codes are keyed by column
 * index; an absent column can hold anything. Immutable.
 */
final class CodeTransfer {
  /** Stands for each literal that no rule tests, which keeps the number of distinct rows small. */
  private enum Untested {
    INSTANCE
  }

  /** A code that is one of {@code values}. */
  record AnyOf(Set<Object> values) {}

  /** A conjunct that requires a column to be, or not to be, among {@code values}. */
  private record CodeFilter(int column, List<Object> values, boolean negated) {
    boolean acceptsCode(@Nullable Object code) {
      return code instanceof AnyOf(Set<Object> codes)
          ? codes.stream().anyMatch(this::acceptsCode)
          : code != null && values.contains(code) != negated;
    }
  }

  private final int fromIndex;
  private final List<Expression> outputs;
  private final List<CodeFilter> filters = new ArrayList<>();
  private final Map<Integer, Object> requiredCodes = new HashMap<>();
  private final List<Object> testedCodes = new ArrayList<>();

  CodeTransfer(Select select, Layout layout, int fromIndex) {
    this.fromIndex = fromIndex;
    outputs = select.outputs();
    Selects.listRequiredConjuncts(select).forEach(conjunct -> addFilter(conjunct, false));
    // The ON of a LEFT JOIN restricts only its own table.
    if (select.from().get(fromIndex).optional()) {
      Conditions.listConjuncts(select.from().get(fromIndex).on())
          .forEach(conjunct -> addFilter(conjunct, false));
    }
    for (Condition conjunct : Selects.listRequiredConjuncts(select)) {
      if (conjunct instanceof Condition.Equal(ColumnRef left, ColumnRef right)) {
        addCodeTableFilter(select, layout, left, right);
        addCodeTableFilter(select, layout, right, left);
      }
    }
    for (CodeFilter filter : filters) {
      testedCodes.addAll(filter.values());
      if (!filter.negated() && filter.values().size() == 1) {
        requiredCodes.put(filter.column(), filter.values().getFirst());
      }
    }
    Selects.listCodeLists(select)
        .forEach(codeList -> codeList.codes().forEach(code -> testedCodes.add(code.input())));
  }

  /** Returns the literals that the rule compares codes with. */
  List<Object> getTestedCodes() {
    return testedCodes;
  }

  /** Equal lists accept the same rows. */
  List<?> getFilters() {
    return filters;
  }

  /** Returns the only code that the rule accepts, for each column that has one. */
  Map<Integer, Object> getRequiredCodes() {
    return requiredCodes;
  }

  /**
   * Returns the codes of the row that the rule writes, or null if it rejects a source row with
   * {@code codes}.
   *
   * @param allTestedCodes the tested codes of every rule that the row can reach
   */
  @Nullable Map<Integer, Object> transferCodes(
      Map<Integer, Object> codes, Set<Object> allTestedCodes) {
    for (CodeFilter filter : filters) {
      Object code = codes.get(filter.column());
      if (code != null && !filter.acceptsCode(code)) {
        return null;
      }
    }
    Map<Integer, Object> targetCodes = new HashMap<>();
    for (int column = 0; column < outputs.size(); column++) {
      Object code = evaluateCode(outputs.get(column), codes);
      if (code != null) {
        targetCodes.put(
            column,
            code instanceof AnyOf || allTestedCodes.contains(code) ? code : Untested.INSTANCE);
      }
    }
    return targetCodes;
  }

  /**
   * Adds the results of a {@code CASE} to {@code targetCodes}, for each of {@code columns} whose
   * code is unknown.
   */
  Map<Integer, Object> addCaseResults(Map<Integer, Object> targetCodes, Set<Integer> columns) {
    for (int column : columns) {
      if (outputs.get(column) instanceof Expression.Call(ValueFunction.CodeList list, var _)) {
        targetCodes.putIfAbsent(
            column,
            new AnyOf(
                Stream.concat(
                        list.codes().stream().flatMap(code -> Stream.ofNullable(code.output())),
                        Stream.ofNullable(list.otherwise()))
                    .collect(Collectors.toSet())));
      }
    }
    return targetCodes;
  }

  private @Nullable Object evaluateCode(Expression expression, Map<Integer, Object> codes) {
    if (expression instanceof ColumnRef column && column.fromIndex() == fromIndex) {
      return codes.getOrDefault(column.columnIndex(), requiredCodes.get(column.columnIndex()));
    }
    if (expression instanceof Expression.Call call
        && call.function() instanceof ValueFunction.CodeList) {
      Object input = evaluateCode(call.arguments().getFirst(), codes);
      return input == null || input instanceof AnyOf
          ? null
          : Objects.requireNonNullElse(
              Functions.applyFunction(call.function(), List.of(input)), Untested.INSTANCE);
    }
    return expression instanceof Expression.Literal literal ? literal.value() : null;
  }

  /** A join to a code table admits only the codes of the rows that pass the rule's filters. */
  private void addCodeTableFilter(Select select, Layout layout, ColumnRef column, ColumnRef key) {
    if (column.fromIndex() != fromIndex || getTable(select, layout, fromIndex).isCodeTable()) {
      return;
    }
    List<Row> codeRows = getTable(select, layout, key.fromIndex()).codeRows();
    if (codeRows != null) {
      List<CodeFilter> rowFilters = new CodeTransfer(select, layout, key.fromIndex()).filters;
      List<Object> codes =
          codeRows.stream()
              .filter(
                  row ->
                      rowFilters.stream()
                          .allMatch(filter -> filter.acceptsCode(row.get(filter.column()))))
              .<Object>flatMap(row -> Stream.ofNullable(row.get(key.columnIndex())))
              .toList();
      filters.add(new CodeFilter(column.columnIndex(), codes, false));
    }
  }

  private static Table getTable(Select select, Layout layout, int fromIndex) {
    return layout.tables().get(select.from().get(fromIndex).tableIndex());
  }

  private void addFilter(Condition conjunct, boolean negated) {
    if (conjunct instanceof Condition.Not not) {
      addFilter(not.operand(), !negated);
    } else if (conjunct instanceof Condition.In(ColumnRef column, List<Object> values)
        && column.fromIndex() == fromIndex) {
      filters.add(new CodeFilter(column.columnIndex(), values, negated));
    } else if (conjunct
            instanceof
            Condition.Compare(ColumnRef column, ComparisonOperator operator, Object value)
        && column.fromIndex() == fromIndex
        && (operator == ComparisonOperator.EQUAL || operator == ComparisonOperator.NOT_EQUAL)) {
      filters.add(
          new CodeFilter(
              column.columnIndex(),
              List.of(value),
              negated == (operator == ComparisonOperator.EQUAL)));
    }
  }
}
