package org.peerquery.reference;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Condition;
import org.peerquery.model.EvaluationMeter;
import org.peerquery.model.Expression;
import org.peerquery.model.Row;

/**
 * A row for each {@code FROM} entry of a select, on which its expressions and conditions have
 * values.
 */
public final class Binding {
  private static final int MAX_UNCOUNTED_BYTES = 512;

  private enum Truth {
    FALSE,
    UNKNOWN,
    TRUE
  }

  /** Null where {@code LEFT JOIN} padded the entry. */
  private final @Nullable Row[] rows;

  /** The keys of one application of a mapping, by what each was made from. */
  private final Map<Object, Key> keys;

  public Binding(int entryCount, Map<Object, Key> keys) {
    this.rows = new Row[entryCount];
    this.keys = keys;
  }

  public void bindEntry(int fromIndex, @Nullable Row row) {
    rows[fromIndex] = row;
  }

  /** Evaluates a select list. A copied key becomes a key of this application. */
  public Row evaluateOutputs(List<Expression> outputs) {
    @Nullable Object[] cells = new Object[outputs.size()];
    for (int column = 0; column < cells.length; column++) {
      cells[column] = evaluateOutput(outputs.get(column));
    }
    return new Row(cells);
  }

  /** Returns one cell of {@link #evaluateOutputs}. */
  public @Nullable Object evaluateOutput(Expression output) {
    Object cell = evaluateHeld(output);
    return cell instanceof Key || cell instanceof KeyTerm
        ? keys.computeIfAbsent(cell, _ -> new Key())
        : cell;
  }

  private record KeyTerm(String label, List<Object> arguments) {}

  public @Nullable Object evaluateExpression(Expression expression) {
    return switch (expression) {
      case Expression.Literal literal -> literal.value();
      case Expression.WholeRow wholeRow -> {
        Row row = rows[wholeRow.fromIndex()];
        yield row == null ? null : Instance.removePathIndex(row);
      }
      case Expression.ColumnRef column -> {
        Row row = rows[column.fromIndex()];
        yield row == null ? null : row.get(column.columnIndex());
      }
      case Expression.Call call -> evaluateCall(call);
      case Expression.MakeKey makeKey -> {
        List<Object> arguments = evaluateAll(makeKey.arguments());
        yield arguments == null ? null : new KeyTerm(makeKey.label(), arguments);
      }
    };
  }

  private @Nullable Object evaluateCall(Expression.Call call) {
    EvaluationMeter meter = EvaluationMeter.getCurrent();
    if (!meter.isBound()) {
      return meter.<@Nullable Object, RuntimeException>callMetered(() -> evaluateCall(call));
    }
    long heldBytes = meter.getHeldBytes();
    List<Object> arguments = evaluateAll(call.arguments());
    Object result =
        arguments == null || arguments.stream().anyMatch(Key.class::isInstance)
            ? null
            : Scalars.applyFunction(call.function(), arguments);
    meter.setHeldBytes(heldBytes);
    return result;
  }

  /** A long result stays charged to the thread's meter. The limits on rows bound the short ones. */
  private @Nullable Object evaluateHeld(Expression expression) {
    Object result = evaluateExpression(expression);
    if (expression instanceof Expression.Call
        && EvaluationMeter.measureValue(result) > MAX_UNCOUNTED_BYTES) {
      EvaluationMeter meter = EvaluationMeter.getCurrent();
      meter.holdResult(meter.getHeldBytes(), result);
    }
    return result;
  }

  /** Returns the results of {@code expressions}, or null if one of them is NULL. */
  @Nullable List<Object> evaluateAll(List<Expression> expressions) {
    List<Object> results = new ArrayList<>();
    for (Expression expression : expressions) {
      Object result = evaluateHeld(expression);
      if (result == null) {
        return null;
      }
      results.add(result);
    }
    return results;
  }

  public boolean testCondition(Condition condition) {
    return evaluateCondition(condition) == Truth.TRUE;
  }

  private Truth evaluateCondition(Condition condition) {
    return switch (condition) {
      case Condition.And and -> combineOperands(and.operands(), Truth.TRUE, Truth.FALSE);
      case Condition.Or or -> combineOperands(or.operands(), Truth.FALSE, Truth.TRUE);
      case Condition.Not not ->
          switch (evaluateCondition(not.operand())) {
            case TRUE -> Truth.FALSE;
            case UNKNOWN -> Truth.UNKNOWN;
            case FALSE -> Truth.TRUE;
          };
      case Condition.NotNull notNull -> toTruth(evaluateExpression(notNull.operand()) != null);
      case Condition.Equal equal -> {
        Object left = evaluateExpression(equal.left());
        Object right = evaluateExpression(equal.right());
        yield left == null || right == null ? Truth.UNKNOWN : toTruth(left.equals(right));
      }
      case Condition.In in -> testValue(in.operand(), in.values()::contains);
      case Condition.Match match ->
          testValue(
              match.operand(), value -> WordMatcher.matchWords((String) value, match.pattern()));
      case Condition.Search _ ->
          throw new IllegalArgumentException("SEARCH reads several rows; use SearchMatcher");
      case Condition.Overlaps overlaps -> {
        Boolean holds =
            evaluateExpression(overlaps.operand()) instanceof String text
                ? Periods.testOverlap(text, overlaps.period())
                : null;
        yield holds == null ? Truth.UNKNOWN : toTruth(holds);
      }
      case Condition.Like like ->
          testValue(
              like.operand(),
              value -> Scalars.matchLike((String) value, like.pattern(), like.ignoreCase()));
      case Condition.Compare compare ->
          testValue(compare.operand(), value -> testComparison(value, compare));
    };
  }

  private Truth combineOperands(List<Condition> operands, Truth neutral, Truth decisive) {
    Truth result = neutral;
    for (Condition operand : operands) {
      Truth truth = evaluateCondition(operand);
      if (truth == decisive) {
        return decisive;
      }
      result = truth == Truth.UNKNOWN ? truth : result;
    }
    return result;
  }

  private Truth testValue(Expression operand, Predicate<Object> predicate) {
    Object value = evaluateExpression(operand);
    return value == null || value instanceof Key ? Truth.UNKNOWN : toTruth(predicate.test(value));
  }

  private static boolean testComparison(Object value, Condition.Compare compare) {
    int order = Scalars.compareValues(value, compare.value());
    return switch (compare.operator()) {
      case EQUAL -> order == 0;
      case NOT_EQUAL -> order != 0;
      case LESS -> order < 0;
      case LESS_OR_EQUAL -> order <= 0;
      case GREATER -> order > 0;
      case GREATER_OR_EQUAL -> order >= 0;
    };
  }

  private static Truth toTruth(boolean holds) {
    return holds ? Truth.TRUE : Truth.FALSE;
  }
}
