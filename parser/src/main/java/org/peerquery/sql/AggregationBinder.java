package org.peerquery.sql;

import static org.peerquery.sql.SqlErrors.createInvalid;
import static org.peerquery.sql.SqlErrors.createUnsupported;

import java.util.ArrayList;
import java.util.List;
import org.peerquery.model.Aggregation;
import org.peerquery.model.Aggregation.Function;
import org.peerquery.model.Expression;
import org.peerquery.model.Expressions;
import org.peerquery.model.Select;
import org.peerquery.model.Table;
import org.peerquery.model.ValueType;

/** Binds the aggregates and the {@code GROUP BY} clause of one branch. */
final class AggregationBinder {
  /** The name of the {@link Syntax.Call} for {@code COUNT(DISTINCT x)}. */
  static final String COUNT_DISTINCT = "COUNT(DISTINCT)";

  /** A selected value: {@code function} of {@code operand}. A plain one has {@code GROUP_VALUE}. */
  record Selected(Function function, Operand operand) {
    boolean isAggregate() {
      return function != Function.GROUP_VALUE;
    }

    /** Returns what is equal for all spellings of one selected value. */
    Object getIdentity() {
      return List.of(function, operand.expression());
    }
  }

  private final BranchBinder branch;
  private final List<Expression> inputs = new ArrayList<>();

  /** The {@code FROM} entry of {@code COUNT(alias.*)}, or -1. */
  private int countedIndex = -1;

  AggregationBinder(BranchBinder branch) {
    this.branch = branch;
  }

  Selected bindSelected(Syntax syntax) {
    if (syntax instanceof Syntax.Call call) {
      switch (call.name()) {
        case "COUNT" -> {
          return new Selected(Function.COUNT_DISTINCT, bindCountedRecord(call));
        }
        case COUNT_DISTINCT -> {
          return new Selected(Function.COUNT_DISTINCT, bindArgument(call));
        }
        case "MIN", "MAX" -> {
          return new Selected(Function.valueOf(call.name()), bindArgument(call));
        }
        default -> {}
      }
    }
    return new Selected(Function.GROUP_VALUE, branch.getExpressionBinder().bindValue(syntax));
  }

  /** Call it once, before {@link #createInputSelect}. */
  Aggregation bindAggregation(
      SelectSyntax.Branch syntax, List<Selected> selected, SelectList selectList) {
    for (Syntax key : syntax.groupBy()) {
      int index = selectList.findOutput(key, "GROUP BY");
      Selected value = index < 0 ? bindSelected(key) : selected.get(index);
      if (value.isAggregate()) {
        throw createInvalid(
            key.line(), "GROUP BY names an aggregate; list the other selected values");
      }
      findInput(requireShared(value.operand(), "GROUP BY").expression());
    }
    int groupCount = inputs.size();
    inputs.add(RecordFunctionBinder.createRecordId(branch.getScope(), Math.max(countedIndex, 0)));
    List<Aggregation.Output> outputs = new ArrayList<>();
    for (Selected value : selected) {
      Operand operand = value.operand();
      int column = findInput(operand.expression());
      if (!value.isAggregate() && column >= groupCount) {
        throw createInvalid(
            operand.line(),
            operand.name()
                + " is selected, but is neither grouped nor aggregated; add it to GROUP BY, or select its MIN or MAX");
      }
      outputs.add(new Aggregation.Output(value.function(), column));
    }
    return new Aggregation(groupCount, outputs, syntax.distinct());
  }

  Select createInputSelect() {
    return branch.createSelect(inputs);
  }

  /** Returns the input column of {@code expression}, which it adds if it is new. */
  private int findInput(Expression expression) {
    if (!inputs.contains(expression)) {
      inputs.add(expression);
    }
    return inputs.indexOf(expression);
  }

  private Operand bindCountedRecord(Syntax.Call call) {
    int line = call.line();
    Syntax argument = call.arguments().size() == 1 ? call.arguments().getFirst() : null;
    // Database tools write COUNT(1) for COUNT(*).
    boolean isConstant = argument instanceof Syntax.Constant constant && constant.value() != null;
    if (!isConstant && !(argument instanceof Syntax.Star)) {
      throw createUnsupported(
          line,
          "COUNT of a value is not supported, because a row can arrive by several paths; write COUNT(alias.*) to count records, or COUNT(DISTINCT value)");
    }
    Scope scope = branch.getScope();
    Identifier alias = argument instanceof Syntax.Star star ? star.table() : null;
    if (alias == null && scope.getTableCount() > 1) {
      throw createInvalid(
          line,
          "COUNT(*) is ambiguous with a join; write COUNT(alias.*) for the table whose records to count");
    }
    int fromIndex = alias == null ? 0 : scope.findFromIndex(alias, line);
    if (countedIndex >= 0 && countedIndex != fromIndex) {
      throw createUnsupported(
          line,
          "COUNT(alias.*) names two tables, but a query counts the records of one; count the other with COUNT(DISTINCT value)");
    }
    countedIndex = fromIndex;
    return new Operand(
        RecordFunctionBinder.createRecordId(scope, fromIndex),
        ValueType.TEXT,
        false,
        Operand.Origin.FUNCTION,
        "COUNT(...)",
        line);
  }

  private Operand bindArgument(Syntax.Call call) {
    if (call.arguments().size() != 1) {
      throw createInvalid(
          call.line(),
          call.name() + " has " + call.arguments().size() + " arguments; give it one value");
    }
    return requireShared(
        branch.getExpressionBinder().bindValue(call.arguments().getFirst()), call.name());
  }

  private Operand requireShared(Operand operand, String construct) {
    for (Expression.ColumnRef reference : Expressions.listColumns(List.of(operand.expression()))) {
      Table table = branch.getScope().getTable(reference.fromIndex());
      int index = reference.columnIndex();
      if (index < table.columns().size() && table.columns().get(index).local()) {
        throw createInvalid(
            operand.line(),
            construct
                + " cannot read the local column "
                + table.name()
                + "."
                + table.columns().get(index).name()
                + ", because a surrogate key means nothing outside its database; use a shared column, RECORD_ID(alias) or COUNT(alias.*)");
      }
    }
    return operand;
  }
}
