package org.peerquery.lint;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.peerquery.model.Column;
import org.peerquery.model.Condition;
import org.peerquery.model.Conditions;
import org.peerquery.model.Expression;
import org.peerquery.model.Expression.ColumnRef;
import org.peerquery.model.Expressions;
import org.peerquery.model.Layout;
import org.peerquery.model.Select;
import org.peerquery.model.Table;
import org.peerquery.model.ValueFunction;

/** Traversals of a compiled {@link Select}. */
public final class Selects {
  private Selects() {}

  /** Lists the conjuncts that hold for every row: those of {@code WHERE} and of inner joins. */
  static List<Condition> listRequiredConjuncts(Select select) {
    List<Condition> conjuncts = new ArrayList<>(Conditions.listConjuncts(select.where()));
    for (Select.From from : select.from()) {
      if (!from.optional()) {
        conjuncts.addAll(Conditions.listConjuncts(from.on()));
      }
    }
    return conjuncts;
  }

  /** Passes each comparison in {@code condition} to {@code consumer}, through AND, OR and NOT. */
  static void visitComparisons(Condition condition, Consumer<Condition> consumer) {
    Conditions.mapComparisons(
        condition,
        comparison -> {
          consumer.accept(comparison);
          return comparison;
        });
  }

  static List<ValueFunction.CodeList> listCodeLists(Select select) {
    return select.outputs().stream()
        .flatMap(Expressions::streamNodes)
        .<ValueFunction.CodeList>mapMulti(
            (node, consumer) -> {
              if (node instanceof Expression.Call(ValueFunction.CodeList codeList, var _)) {
                consumer.accept(codeList);
              }
            })
        .toList();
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
