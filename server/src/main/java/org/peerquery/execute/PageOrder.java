package org.peerquery.execute;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.GoalCodec;
import org.peerquery.logic.Output;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.logic.RowOrder;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.logic.Term;
import org.peerquery.model.Fraction;
import org.peerquery.model.Row;
import org.peerquery.model.SortKey;
import org.peerquery.rewrite.JoinPlan;
import org.peerquery.rewrite.JoinPlan.Component;

/**
 * An order on one component's rows that agrees with the leading columns of the answer's order.
 *
 * @param componentKeys the order in which peers return the component's rows
 * @param leadingColumns the answer columns that the component determines, in sort order
 */
record PageOrder(
    JoinPlan join,
    Component component,
    List<SortKey> componentKeys,
    List<Integer> leadingColumns,
    RowOrder answerOrder) {
  /** Returns null if the first sort column that varies is not a plain column of a component. */
  static @Nullable PageOrder findPageOrder(JoinPlan join, RowOrder answerOrder) {
    Map<Integer, SortKey> answerKeys = new LinkedHashMap<>();
    answerOrder.keys().forEach(key -> answerKeys.putIfAbsent(key.column(), key));
    IntStream.range(0, join.columnCount())
        .forEach(column -> answerKeys.putIfAbsent(column, new SortKey(column, false)));
    PageOrder best = null;
    for (Component component : join.components()) {
      Map<Integer, SortKey> componentKeys = new LinkedHashMap<>();
      List<Integer> leadingColumns = new ArrayList<>();
      for (SortKey key : answerKeys.values()) {
        Output output = JoinState.findOutput(join, key.column());
        if (output != null
            && !(output.guards().isEmpty() && output.term() instanceof Term.Constant)) {
          int column =
              output.guards().isEmpty() && output.term() instanceof Term.Variable(int variable)
                  ? component.variables().indexOf(variable)
                  : -1;
          if (column < 0) {
            break;
          }
          componentKeys.putIfAbsent(column, new SortKey(column, key.descending()));
        }
        leadingColumns.add(key.column());
      }
      if (!componentKeys.isEmpty()
          && (best == null || leadingColumns.size() > best.leadingColumns.size())) {
        best =
            new PageOrder(
                join, component, List.copyOf(componentKeys.values()), leadingColumns, answerOrder);
      }
    }
    return best;
  }

  /**
   * Returns whether a row of {@code subquery} after {@code lastRow} could yield an answer row
   * before {@code answerRow}.
   */
  boolean canPrecede(PeerSubquery subquery, Row lastRow, Row answerRow) {
    @Nullable Object[] bound = answerRow.toList().toArray();
    for (int column : leadingColumns) {
      bound[column] = computeCell(column, lastRow::get);
    }
    int order = answerOrder.compare(new Row(bound), answerRow);
    if (order < 0 || (order == 0 && leadingColumns.size() < join.columnCount())) {
      return true;
    }
    for (int column : leadingColumns) {
      Object answerCell = answerRow.get(column);
      // Peers sort exact values, and the answer rounded ones. Later rows can round to the same
      // value and have smaller cells after it.
      if (bound[column] instanceof Number exact
          && answerCell instanceof Number rounded
          && Fraction.mayRoundEqually(exact, rounded)
          && (!exact.equals(rounded) || canYieldFraction(subquery, column))) {
        return true;
      }
      if (!Objects.equals(bound[column], answerCell)) {
        break;
      }
    }
    return false;
  }

  /**
   * Returns whether a row from {@code cutoff} on could yield an answer row up to {@code answerRow}.
   */
  boolean canPrecede(SubqueryResult.Cutoff cutoff, Row answerRow) {
    @Nullable Object[] bound = answerRow.toList().toArray();
    for (int column : leadingColumns) {
      bound[column] = computeCell(column, _ -> cutoff.nextValue());
      Output output = JoinState.findOutput(join, column);
      if (output != null && output.term() instanceof Term.Variable) {
        if (bound[column] instanceof Number exact
            && answerRow.get(column) instanceof Number rounded
            && Fraction.mayRoundEqually(exact, rounded)) {
          return true;
        }
        break;
      }
    }
    return answerOrder.compare(new Row(bound), answerRow) <= 0;
  }

  /** Returns the cell of a leading column, given those of the component's row. */
  private @Nullable Object computeCell(int answerColumn, IntFunction<@Nullable Object> cells) {
    Output output = JoinState.findOutput(join, answerColumn);
    return output == null
        ? null
        : switch (output.term()) {
          case Term.Variable(int variable) -> cells.apply(component.variables().indexOf(variable));
          case Term.Constant(Object value) -> value;
          case Term.Call _ ->
              throw new IllegalStateException(
                  "leading column " + answerColumn + " is a function call");
        };
  }

  private boolean canYieldFraction(PeerSubquery subquery, int answerColumn) {
    Output output = JoinState.findOutput(join, answerColumn);
    return output != null
        && output.term() instanceof Term.Variable(int variable)
        && GoalCodec.decodeMergedSubquery(subquery.subquery())
            .canYieldFraction(component.variables().indexOf(variable));
  }
}
