package org.peerquery.lint;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.peerquery.model.ColumnId;
import org.peerquery.model.Condition;
import org.peerquery.model.Conditions;
import org.peerquery.model.Expression;
import org.peerquery.model.Expression.ColumnRef;
import org.peerquery.model.Expressions;
import org.peerquery.model.Layout;
import org.peerquery.model.Select;

/** Finds the columns that must be known for a rule's conditions to hold. */
final class RuleInputs {
  /** Bounds the product for an {@code OR}. Fewer clauses are still necessary conditions. */
  private static final int MAX_ALTERNATIVE_CLAUSES = 16;

  /**
   * @param isCompared whether the condition needs a value, which a key is not
   * @param seesDefault whether the column's default can satisfy the condition
   */
  record Input(ColumnId column, boolean isCompared, boolean seesDefault) {}

  private RuleInputs() {}

  /** Returns clauses that each need one of their inputs. Code tables are always known. */
  static List<List<Input>> listClauses(List<Condition> conjuncts, Select select, Layout layout) {
    return conjuncts.stream()
        .flatMap(conjunct -> listClauses(conjunct, select, layout).stream())
        .toList();
  }

  static ColumnId locateColumn(Select select, ColumnRef column) {
    return new ColumnId(select.from().get(column.fromIndex()).tableIndex(), column.columnIndex());
  }

  private static List<List<Input>> listClauses(Condition condition, Select select, Layout layout) {
    if (condition instanceof Condition.Not(Condition operand)) {
      return operand instanceof Condition.And || operand instanceof Condition.Or
          ? List.of()
          : listClauses(operand, select, layout);
    }
    if (condition instanceof Condition.And(List<Condition> operands)) {
      return listClauses(operands, select, layout);
    }
    if (condition instanceof Condition.Or(List<Condition> operands)) {
      return operands.stream()
          .map(operand -> listClauses(operand, select, layout))
          .reduce(RuleInputs::multiplyClauses)
          .orElse(List.of());
    }
    List<Expression> operands = Conditions.listOperands(condition);
    boolean isCompared =
        !(condition instanceof Condition.Equal || condition instanceof Condition.NotNull);
    boolean seesDefault = isCompared && operands.getFirst() instanceof ColumnRef;
    return Expressions.listColumns(operands).stream()
        .filter(column -> !Selects.getTable(select, layout, column.fromIndex()).isCodeTable())
        .map(column -> List.of(new Input(locateColumn(select, column), isCompared, seesDefault)))
        .toList();
  }

  private static List<List<Input>> multiplyClauses(
      List<List<Input>> left, List<List<Input>> right) {
    List<List<Input>> product = new ArrayList<>();
    for (List<Input> first : left) {
      right.stream()
          .limit(MAX_ALTERNATIVE_CLAUSES - product.size())
          .forEach(
              second ->
                  product.add(Stream.concat(first.stream(), second.stream()).distinct().toList()));
    }
    return product;
  }
}
