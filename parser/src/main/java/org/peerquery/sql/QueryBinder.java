package org.peerquery.sql;

import static org.peerquery.sql.SqlErrors.createInvalid;
import static org.peerquery.sql.SqlErrors.createLimitExceeded;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Aggregation;
import org.peerquery.model.Expression;
import org.peerquery.model.Layout;
import org.peerquery.model.Query;
import org.peerquery.model.Select;
import org.peerquery.model.SortKey;
import org.peerquery.model.ValueType;
import org.peerquery.sql.AggregationBinder.Selected;

/** Binds the outputs, ordering and limits of one query. */
final class QueryBinder {
  private record BoundBranch(
      BranchBinder binder,
      AggregationBinder aggregates,
      List<Selected> outputs,
      List<String> names) {
    SelectList createSelectList() {
      return new SelectList(names, outputs.stream().map(Selected::getIdentity).toList());
    }
  }

  private final List<@Nullable Object> parameters;
  private final List<BoundBranch> branches = new ArrayList<>();

  QueryBinder(List<@Nullable Object> parameters) {
    this.parameters = parameters;
  }

  Query bindQuery(SelectSyntax syntax, String peer, Layout layout) {
    Aggregation aggregation = null;
    for (SelectSyntax.Branch branch : syntax.branches()) {
      BoundBranch bound =
          bindBranch(
              branch, new BranchBinder(branch, peer, layout, parameters, /* isQuery= */ true));
      branches.add(bound);
      if (!branch.groupBy().isEmpty() || bound.outputs().stream().anyMatch(Selected::isAggregate)) {
        if (syntax.branches().size() > 1) {
          throw SqlErrors.createUnsupported(
              branch.line(),
              "aggregates and GROUP BY cannot be combined with UNION; write one SELECT with OR");
        }
        aggregation =
            bound.aggregates().bindAggregation(branch, bound.outputs(), bound.createSelectList());
      }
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
    int line = syntax.branches().getFirst().line();
    List<Select> selects =
        (aggregation == null
                ? branches.stream().map(this::createSelect)
                : Stream.of(branches.getFirst().aggregates().createInputSelect()))
            .flatMap(select -> SearchBranches.splitSelect(select, line).stream())
            .toList();
    boolean hasScore =
        aggregation == null
            && selects.stream().anyMatch(select -> SearchBranches.hasSearch(select.where()));
    List<SortKey> orderBy =
        syntax.orderBy().stream().map(order -> bindSortKey(order, hasScore)).toList();
    Syntax limit = syntax.limit();
    Syntax offset = syntax.offset();
    return new Query(
        branches.getFirst().names(),
        selects,
        orderBy,
        limit == null ? OptionalLong.empty() : OptionalLong.of(bindRowCount(limit, "LIMIT")),
        offset == null ? 0 : bindRowCount(offset, "OFFSET"),
        aggregation);
  }

  /** Returns the type of the answer's column {@code index}, once the query is bound. */
  ValueType getColumnType(int index) {
    if (branches.getFirst().outputs().get(index).function()
        == Aggregation.Function.COUNT_DISTINCT) {
      return ValueType.INTEGER;
    }
    Operand typed = findTypedOutput(index);
    boolean hasDecimal =
        branches.stream()
            .anyMatch(branch -> branch.outputs().get(index).operand().type() == ValueType.DECIMAL);
    return typed.isNumeric() && hasDecimal ? ValueType.DECIMAL : typed.type();
  }

  private static BoundBranch bindBranch(SelectSyntax.Branch branch, BranchBinder binder) {
    AggregationBinder aggregates = new AggregationBinder(binder);
    List<Selected> outputs = new ArrayList<>();
    List<String> names = new ArrayList<>();
    for (SelectSyntax.Item item : branch.items()) {
      Identifier alias = item.alias();
      for (Selected output :
          item.expression() instanceof Syntax.Star star
              ? binder.getScope().expandStar(star).stream()
                  .map(column -> new Selected(Aggregation.Function.GROUP_VALUE, column))
                  .toList()
              : List.of(aggregates.bindSelected(item.expression()))) {
        outputs.add(output);
        names.add(
            alias != null
                ? alias.text()
                : !output.isAggregate()
                        && output.operand().expression() instanceof Expression.ColumnRef column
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
    return new BoundBranch(binder, aggregates, outputs, names);
  }

  private Select createSelect(BoundBranch branch) {
    List<Expression> outputs = new ArrayList<>();
    for (Selected selected : branch.outputs()) {
      Operand output = selected.operand();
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
    Operand typed = branches.getFirst().outputs().get(index).operand();
    for (BoundBranch branch : branches) {
      Operand output = branch.outputs().get(index).operand();
      if (!output.isConstant()) {
        return output;
      }
      typed = typed.isNull() ? output : typed;
    }
    return typed;
  }

  /** A selected column that is named {@code relevance} hides the keyword. */
  private SortKey bindSortKey(SelectSyntax.Order order, boolean hasScore) {
    Syntax key = order.expression();
    BoundBranch first = branches.getFirst();
    if (!(key instanceof Syntax.ColumnName name
            && name.table() == null
            && name.column().matchesName("relevance"))
        || first.createSelectList().findOutput(key, "ORDER BY") >= 0
        || (!hasScore && hasColumn(first.binder().getScope(), name.column()))) {
      return new SortKey(findSortColumn(key), order.descending());
    }
    if (!hasScore) {
      throw createInvalid(
          key.line(),
          "ORDER BY RELEVANCE needs a SEARCH, and no aggregates; write WHERE SEARCH((column, ...), 'words')");
    }
    if (order.hasDirection() && !order.descending()) {
      throw SqlErrors.createUnsupported(
          key.line(), "RELEVANCE always puts the best row first; remove ASC");
    }
    return SortKey.RELEVANCE;
  }

  private static boolean hasColumn(Scope scope, Identifier name) {
    return IntStream.range(0, scope.getTableCount())
        .mapToObj(scope::getTable)
        .flatMap(table -> table.columns().stream())
        .anyMatch(column -> name.matchesName(column.name()));
  }

  private int findSortColumn(Syntax key) {
    BoundBranch first = branches.getFirst();
    SelectList selectList = first.createSelectList();
    int namedIndex = selectList.findOutput(key, "ORDER BY");
    if (namedIndex >= 0) {
      return namedIndex;
    }
    Selected value = first.aggregates().bindSelected(key);
    int index = selectList.outputs().indexOf(value.getIdentity());
    if (index < 0) {
      throw createInvalid(
          key.line(),
          "ORDER BY uses "
              + (value.isAggregate() ? "an aggregate" : value.operand().name())
              + ", which is not selected; add it to the SELECT list");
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
