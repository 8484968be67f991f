package org.peerquery.lint;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.peerquery.model.Column;
import org.peerquery.model.Condition;
import org.peerquery.model.Expression;
import org.peerquery.model.Expression.ColumnRef;
import org.peerquery.model.Layout;
import org.peerquery.model.Select;
import org.peerquery.model.Table;
import org.peerquery.model.ValueFunction;
import org.peerquery.model.Values;

/** Traversals of a compiled {@link Select}. */
public final class Selects {
  private Selects() {}

  /** Lists the conjuncts that hold for every row: those of {@code WHERE} and of inner joins. */
  static List<Condition> listRequiredConjuncts(Select select) {
    List<Condition> conjuncts = new ArrayList<>(listConjuncts(select.where()));
    for (Select.From from : select.from()) {
      if (!from.optional()) {
        conjuncts.addAll(listConjuncts(from.on()));
      }
    }
    return conjuncts;
  }

  static List<Condition> listAllConjuncts(Select select) {
    List<Condition> conjuncts = new ArrayList<>(listConjuncts(select.where()));
    select.from().forEach(from -> conjuncts.addAll(listConjuncts(from.on())));
    return conjuncts;
  }

  static List<Condition> listConjuncts(Condition condition) {
    if (!(condition instanceof Condition.And and)) {
      return List.of(condition);
    }
    List<Condition> conjuncts = new ArrayList<>();
    and.operands().forEach(operand -> conjuncts.addAll(listConjuncts(operand)));
    return conjuncts;
  }

  /** Passes each comparison in {@code condition} to {@code consumer}, through AND, OR and NOT. */
  static void visitComparisons(Condition condition, Consumer<Condition> consumer) {
    switch (condition) {
      case Condition.And and ->
          and.operands().forEach(operand -> visitComparisons(operand, consumer));
      case Condition.Or or -> or.operands().forEach(operand -> visitComparisons(operand, consumer));
      case Condition.Not not -> visitComparisons(not.operand(), consumer);
      case Condition.Equal _,
          Condition.NotNull _,
          Condition.Compare _,
          Condition.In _,
          Condition.Like _ ->
          consumer.accept(condition);
    }
  }

  /** Lists the expressions that a comparison reads; none for AND, OR and NOT. */
  static List<Expression> listOperands(Condition comparison) {
    return switch (comparison) {
      case Condition.Equal equal -> List.of(equal.left(), equal.right());
      case Condition.NotNull notNull -> List.of(notNull.operand());
      case Condition.Compare compare -> List.of(compare.operand());
      case Condition.In in -> List.of(in.operand());
      case Condition.Like like -> List.of(like.operand());
      case Condition.And _, Condition.Or _, Condition.Not _ -> List.of();
    };
  }

  /** Passes {@code expression} and all expressions inside it to {@code consumer}. */
  public static void visitExpressions(Expression expression, Consumer<Expression> consumer) {
    consumer.accept(expression);
    List<Expression> arguments =
        expression instanceof Expression.Call call
            ? call.arguments()
            : expression instanceof Expression.MakeKey key ? key.arguments() : List.of();
    arguments.forEach(argument -> visitExpressions(argument, consumer));
  }

  public static Set<ColumnRef> listColumns(List<Expression> expressions) {
    Set<ColumnRef> columns = new LinkedHashSet<>();
    for (Expression expression : expressions) {
      visitExpressions(
          expression,
          part -> {
            if (part instanceof ColumnRef column) {
              columns.add(column);
            }
          });
    }
    return columns;
  }

  static List<ValueFunction.CodeList> listCodeLists(Select select) {
    List<ValueFunction.CodeList> codeLists = new ArrayList<>();
    for (Expression output : select.outputs()) {
      visitExpressions(
          output,
          part -> {
            if (part instanceof Expression.Call(ValueFunction.CodeList codeList, var _)) {
              codeLists.add(codeList);
            }
          });
    }
    return codeLists;
  }

  public static Table getTable(Select select, Layout layout, int fromIndex) {
    return layout.tables().get(select.from().get(fromIndex).tableIndex());
  }

  public static Column getColumn(Select select, Layout layout, ColumnRef column) {
    return getTable(select, layout, column.fromIndex()).columns().get(column.columnIndex());
  }

  /** Returns {@code table.column}. */
  static String formatColumn(Select select, Layout layout, ColumnRef column) {
    return getTable(select, layout, column.fromIndex()).name()
        + "."
        + getColumn(select, layout, column).name();
  }

  public static String formatLiteral(Object value) {
    String text = Values.formatValue(value);
    return value instanceof String || value instanceof LocalDate
        ? "'" + text.replace("'", "''") + "'"
        : text;
  }

  /**
   * Returns whether the equality {@code candidate = other} finds one row of {@code candidate}'s
   * table. Where no key tells, the table that is joined later counts as the one looked up.
   */
  static boolean isLookupSide(Select select, Layout layout, ColumnRef candidate, ColumnRef other) {
    int order =
        Integer.compare(
            rankAsKey(select, layout, candidate, other),
            rankAsKey(select, layout, other, candidate));
    return order > 0 || (order == 0 && candidate.fromIndex() > other.fromIndex());
  }

  private static int rankAsKey(Select select, Layout layout, ColumnRef candidate, ColumnRef other) {
    boolean isReferenced =
        getTable(select, layout, candidate.fromIndex())
            .name()
            .equals(getColumn(select, layout, other).referencedTable());
    return (isReferenced ? 2 : 0) + (getColumn(select, layout, candidate).unique() ? 1 : 0);
  }
}
