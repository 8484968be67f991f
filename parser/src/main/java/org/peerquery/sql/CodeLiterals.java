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

/** Finds the code rows that the literals of a rule name, and whether those rows have changed. */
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
                new ColumnId(
                    original.select().from().get(reference.fromIndex()).tableIndex(),
                    reference.columnIndex()),
                createCodeFilter(condition),
                current.source()));
      }
    }
    return changes.stream().filter(Objects::nonNull).findFirst().orElse(null);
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
    List<Row> laterRows =
        laterKey == null ? null : later.tables().get(laterKey.tableIndex()).codeRows();
    if (laterKey == null || laterRows == null || laterRows.equals(table.codeRows())) {
      return null;
    }
    int laterIndex = laterKey.columnIndex();
    for (Row row : Objects.requireNonNull(table.codeRows())) {
      Object code = row.get(key.columnIndex());
      if (code != null
          && isNamed.test(Values.formatValue(code))
          && laterRows.stream()
              .noneMatch(each -> code.equals(each.get(laterIndex)) && hasSameCells(row, each))) {
        // The message is stored, so it must not quote a withdrawn row.
        return "a literal for the column %s would name another row of the code table %s, or none"
            .formatted(columnName, table.name());
      }
    }
    return null;
  }

  /** Ignores added or dropped columns, and their names and order. */
  private static boolean hasSameCells(Row earlier, Row later) {
    return earlier.size() <= later.size()
        ? later.toList().containsAll(earlier.toList())
        : earlier.toList().containsAll(later.toList());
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
