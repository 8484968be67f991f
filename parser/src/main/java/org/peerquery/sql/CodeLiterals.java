package org.peerquery.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ColumnId;
import org.peerquery.model.Condition;
import org.peerquery.model.Conditions;
import org.peerquery.model.Expression;
import org.peerquery.model.Expressions;
import org.peerquery.model.Layout;
import org.peerquery.model.Row;
import org.peerquery.model.Rule;
import org.peerquery.model.Table;
import org.peerquery.model.ValueFunction;
import org.peerquery.model.Values;
import org.peerquery.sql.MappingBaseline.BoundMapping;

/**
 * Finds the code rows that the literals of a rule name, and whether those rows have changed. An
 * output that is computed from a local code column names all rows.
 */
final class CodeLiterals {
  private CodeLiterals() {}

  /**
   * Describes a code row that {@code original} names under {@code baseline}, and that differs under
   * {@code current}. Returns null if there is none.
   */
  static @Nullable String findChangedRow(
      BoundMapping baseline, Rule original, BoundMapping current) {
    List<@Nullable String> changes = new ArrayList<>();
    List<Expression> outputs = original.select().outputs();
    List<Condition> conditions = new ArrayList<>(Conditions.listComparisons(original.select()));
    for (int column = 0; column < outputs.size(); column++) {
      conditions.add(new Condition.NotNull(outputs.get(column)));
      changes.add(
          findChangedRow(
              baseline.target(),
              new ColumnId(original.targetTableIndex(), column),
              createCodeFilter(conditions.getLast()),
              current.target()));
    }
    for (Condition condition : conditions) {
      for (Expression.ColumnRef reference :
          Expressions.listColumns(Conditions.listOperands(condition))) {
        changes.add(
            findChangedRow(
                baseline.source(),
                getColumnId(original, reference),
                createCodeFilter(condition),
                current.source()));
      }
    }
    outputs.stream()
        .flatMap(CodeLiterals::streamUntranslatedColumns)
        .map(reference -> getColumnId(original, reference))
        .filter(column -> baseline.source().getColumn(column).local())
        .forEach(
            column ->
                changes.add(
                    findChangedRow(baseline.source(), column, _ -> true, current.source())));
    return changes.stream().filter(Objects::nonNull).findFirst().orElse(null);
  }

  private static ColumnId getColumnId(Rule rule, Expression.ColumnRef reference) {
    return new ColumnId(
        rule.select().from().get(reference.fromIndex()).tableIndex(), reference.columnIndex());
  }

  /** Omits the arguments of {@code CASE} and {@code MAKE_KEY}, whose values reach no target. */
  private static Stream<Expression.ColumnRef> streamUntranslatedColumns(Expression output) {
    return switch (output) {
      case Expression.ColumnRef reference -> Stream.of(reference);
      case Expression.Call call when !(call.function() instanceof ValueFunction.CodeList) ->
          call.arguments().stream().flatMap(CodeLiterals::streamUntranslatedColumns);
      default -> Stream.empty();
    };
  }

  private static @Nullable String findChangedRow(
      Layout earlier, ColumnId column, Predicate<String> isNamed, Layout later) {
    ColumnId key = findCodeKey(earlier, column);
    if (key == null) {
      return null;
    }
    String columnName = earlier.getColumn(column).name();
    Table table = earlier.tables().get(key.tableIndex());
    ColumnId laterColumn =
        later.findColumn(earlier.tables().get(column.tableIndex()).name(), columnName);
    ColumnId laterKey = laterColumn == null ? null : findCodeKey(later, laterColumn);
    if (laterKey == null) {
      // A view that replaces a table has no foreign keys.
      laterKey = later.findColumn(table.name(), earlier.getColumn(key).name());
    }
    if (laterKey == null) {
      return null;
    }
    Table laterTable = later.tables().get(laterKey.tableIndex());
    if (!laterTable.isCodeTable() || laterTable.equals(table)) {
      return null;
    }
    CodeRowMatcher matcher =
        new CodeRowMatcher(table, key.columnIndex(), laterTable, laterKey.columnIndex());
    for (Row row : Objects.requireNonNull(table.codeRows())) {
      Object code = row.get(key.columnIndex());
      if (code != null && isNamed.test(Values.formatValue(code)) && !matcher.keepsKey(row)) {
        // The message is stored, so it must not quote a withdrawn row.
        return "a code in the column %s would name another row of the code table %s, or none"
            .formatted(columnName, table.name());
      }
    }
    return null;
  }

  /** Returns the key of a code table that {@code column} references or is, or null. */
  private static @Nullable ColumnId findCodeKey(Layout layout, ColumnId column) {
    ColumnId key = Objects.requireNonNullElse(layout.findReference(column), column);
    Table table = layout.tables().get(key.tableIndex());
    return table.isCodeTable()
            && (!key.equals(column) || table.primaryKey().contains(key.columnIndex()))
        ? key
        : null;
  }

  /** Accepts the text of each code that {@code condition} names. A range or pattern names all. */
  private static Predicate<String> createCodeFilter(Condition condition) {
    List<@Nullable Object> literals = new ArrayList<>();
    switch (condition) {
      case Condition.Compare(var _, var operator, var value)
          when operator == Condition.ComparisonOperator.EQUAL
              || operator == Condition.ComparisonOperator.NOT_EQUAL ->
          literals.add(value);
      case Condition.In in -> literals.addAll(in.values());
      case Condition.Equal _, Condition.NotNull _ -> {}
      default -> {
        return _ -> true;
      }
    }
    Conditions.listOperands(condition).stream()
        .flatMap(Expressions::streamNodes)
        .forEach(node -> addLiterals(node, literals));
    Set<String> texts =
        literals.stream()
            .flatMap(Stream::ofNullable)
            .map(Values::formatValue)
            .collect(Collectors.toSet());
    return texts::contains;
  }

  private static void addLiterals(Expression node, List<@Nullable Object> literals) {
    switch (node) {
      case Expression.Literal literal -> literals.add(literal.value());
      case Expression.Call(ValueFunction.NullIf function, var _) -> literals.add(function.value());
      case Expression.Call(ValueFunction.CodeList function, var _) -> {
        literals.add(function.otherwise());
        for (ValueFunction.Code code : function.codes()) {
          literals.add(code.input());
          literals.add(code.output());
        }
      }
      default -> {}
    }
  }
}
