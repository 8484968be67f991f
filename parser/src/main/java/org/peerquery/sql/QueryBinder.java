package org.peerquery.sql;

import static org.peerquery.sql.SqlErrors.createInvalid;
import static org.peerquery.sql.SqlErrors.createLimitExceeded;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Expression;
import org.peerquery.model.Layout;
import org.peerquery.model.Query;
import org.peerquery.model.Select;
import org.peerquery.model.SortKey;
import org.peerquery.model.ValueType;

/** Binds the outputs, ordering and limits of one query. */
final class QueryBinder {
  private record BoundBranch(BranchBinder binder, List<Operand> outputs, List<String> names) {}

  private final List<@Nullable Object> parameters;
  private final List<BoundBranch> branches = new ArrayList<>();

  QueryBinder(List<@Nullable Object> parameters) {
    this.parameters = parameters;
  }

  Query bindQuery(SelectSyntax syntax, String peer, Layout layout) {
    for (SelectSyntax.Branch branch : syntax.branches()) {
      BoundBranch bound =
          bindBranch(
              branch, new BranchBinder(branch, peer, layout, parameters, /* isQuery= */ true));
      branches.add(bound);
      int expectedCount = branches.getFirst().outputs().size();
      if (bound.outputs().size() != expectedCount) {
        throw createInvalid(
            branch.line(),
            "this UNION branch selects "
                + bound.outputs().size()
                + " columns, but the first selects "
                + expectedCount
                + "; select the same number, with NULL for a missing one");
      }
    }
    List<SortKey> orderBy =
        syntax.orderBy().stream()
            .map(order -> new SortKey(findSortColumn(order.expression()), order.descending()))
            .toList();
    Syntax limit = syntax.limit();
    Syntax offset = syntax.offset();
    return new Query(
        branches.getFirst().names(),
        branches.stream().map(this::createSelect).toList(),
        orderBy,
        limit == null ? OptionalLong.empty() : OptionalLong.of(bindRowCount(limit, "LIMIT")),
        offset == null ? 0 : bindRowCount(offset, "OFFSET"));
  }

  /** Returns the type of the answer's column {@code index}, once the query is bound. */
  ValueType getColumnType(int index) {
    Operand typed = findTypedOutput(index);
    boolean hasDecimal =
        branches.stream()
            .anyMatch(branch -> branch.outputs().get(index).type() == ValueType.DECIMAL);
    return typed.isNumeric() && hasDecimal ? ValueType.DECIMAL : typed.type();
  }

  private static BoundBranch bindBranch(SelectSyntax.Branch branch, BranchBinder binder) {
    List<Operand> outputs = new ArrayList<>();
    List<String> names = new ArrayList<>();
    for (SelectSyntax.Item item : branch.items()) {
      Identifier alias = item.alias();
      for (Operand output :
          item.expression() instanceof Syntax.Star star
              ? binder.getScope().expandStar(star)
              : List.of(binder.getExpressionBinder().bindValue(item.expression()))) {
        outputs.add(output);
        names.add(
            alias != null
                ? alias.text()
                : output.expression() instanceof Expression.ColumnRef column
                    ? binder
                        .getScope()
                        .getTable(column.fromIndex())
                        .columns()
                        .get(column.columnIndex())
                        .name()
                    : "column_" + outputs.size());
      }
      if (outputs.size() > SqlLimits.MAX_OUTPUTS) {
        throw createLimitExceeded(
            branch.line(), "the number of selected columns", SqlLimits.MAX_OUTPUTS, "select fewer");
      }
    }
    return new BoundBranch(binder, outputs, names);
  }

  private Select createSelect(BoundBranch branch) {
    List<Expression> outputs = new ArrayList<>();
    for (Operand output : branch.outputs()) {
      Operand typed = findTypedOutput(outputs.size());
      outputs.add(
          output.isComparableWith(typed)
              ? output.expression()
              : output.convertTo(typed.type(), typed.name() + " in another UNION branch"));
    }
    return branch.binder().createSelect(outputs);
  }

  /**
   * Returns the output that gives column {@code index} its type: the first that reads a column,
   * else the first that is not NULL.
   */
  private Operand findTypedOutput(int index) {
    Operand typed = branches.getFirst().outputs().get(index);
    for (BoundBranch branch : branches) {
      Operand output = branch.outputs().get(index);
      if (!output.isConstant()) {
        return output;
      }
      typed = typed.isNull() ? output : typed;
    }
    return typed;
  }

  private int findSortColumn(Syntax key) {
    BoundBranch first = branches.getFirst();
    if (key instanceof Syntax.Constant(Long position, var _, int line)) {
      if (position < 1 || position > first.outputs().size()) {
        throw createInvalid(
            line,
            "ORDER BY "
                + position
                + " names no selected column; use 1 to "
                + first.outputs().size());
      }
      return position.intValue() - 1;
    }
    if (key instanceof Syntax.ColumnName name && name.table() == null) {
      List<Integer> matches =
          IntStream.range(0, first.names().size())
              .filter(index -> name.column().matchesName(first.names().get(index)))
              .boxed()
              .toList();
      if (matches.stream().map(index -> first.outputs().get(index).expression()).distinct().count()
          > 1) {
        throw createInvalid(
            key.line(),
            "ORDER BY "
                + name.column().text()
                + " matches several selected columns; write alias.column, or the column's number");
      }
      if (!matches.isEmpty()) {
        return matches.getFirst();
      }
    }
    Operand operand = first.binder().getExpressionBinder().bindValue(key);
    int index =
        first.outputs().stream().map(Operand::expression).toList().indexOf(operand.expression());
    if (index < 0) {
      throw createInvalid(
          key.line(),
          "ORDER BY uses " + operand.name() + ", which is not selected; add it to the SELECT list");
    }
    return index;
  }

  private long bindRowCount(Syntax syntax, String clause) {
    long rowCount =
        (Long)
            new ExpressionBinder(new Scope(), parameters, /* isQuery= */ true)
                .bindValue(syntax)
                .requireConstant(ValueType.INTEGER, clause);
    if (rowCount < 0) {
      throw createInvalid(syntax.line(), clause + " " + rowCount + " is negative; use 0 or more");
    }
    return rowCount;
  }
}
