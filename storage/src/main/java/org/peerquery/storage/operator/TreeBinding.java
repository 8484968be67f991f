package org.peerquery.storage.operator;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Functions;
import org.peerquery.logic.MergedSubquery.Expression;
import org.peerquery.model.EvaluationMeter;
import org.peerquery.model.Row;
import org.peerquery.model.ValueFunction;
import org.peerquery.proto.SubqueryProto.Expressions.Kind;

/**
 * The current row of each step of a {@link JoinTree}. It computes an expression once for each row
 * of its last step, however many goals use it.
 */
final class TreeBinding {
  private final Expression[] expressions;
  private final int[] expressionSteps;
  private final @Nullable Object[] values;

  /** A value is current if its version is that of its step. */
  private final long[] valueVersions;

  private final long[] stepVersions;
  private final EvaluationMeter meter = EvaluationMeter.getCurrent();

  /** The memory of the functions' results in {@code values}. */
  private long heldBytes;

  TreeBinding(Expression[] expressions, JoinTree tree) {
    this(expressions, tree.expressionSteps, tree.steps.size());
  }

  /** Creates a binding of one step, for {@link #bindVariable}. */
  TreeBinding(Expression[] expressions) {
    this(expressions, new int[expressions.length], 1);
  }

  private TreeBinding(Expression[] expressions, int[] expressionSteps, int stepCount) {
    this.expressions = expressions;
    this.expressionSteps = expressionSteps;
    this.values = new Object[expressions.length];
    this.valueVersions = new long[expressions.length];
    this.stepVersions = new long[stepCount];
  }

  void clearVariables() {
    stepVersions[0]++;
  }

  void bindVariable(int variable, @Nullable Object value) {
    values[variable] = value;
    valueVersions[variable] = stepVersions[0];
  }

  /** Binds the step's new variables, and returns whether {@code row} agrees with the others. */
  boolean bindRow(int stepIndex, JoinTree.Step step, Row row) {
    long version = ++stepVersions[stepIndex];
    for (int column = 0; column < step.isJoined.length; column++) {
      int variable = step.atom.getVariable(column);
      if (variable == Atom.UNUSED) {
        continue;
      }
      Object value = row.get(column);
      if (!step.isJoined[column]) {
        values[variable] = value;
        valueVersions[variable] = version;
      } else if (value == null || !value.equals(values[variable])) {
        return false;
      }
    }
    return true;
  }

  /** A constraint has a value exactly if it holds. */
  @Nullable Object evaluateExpression(int index) {
    long version = stepVersions[expressionSteps[index]];
    if (valueVersions[index] != version) {
      Object value = computeValue(expressions[index]);
      if (expressions[index].operand() instanceof ValueFunction) {
        heldBytes +=
            EvaluationMeter.measureValue(value) - EvaluationMeter.measureValue(values[index]);
      }
      values[index] = value;
      valueVersions[index] = version;
    }
    return values[index];
  }

  private @Nullable Object computeValue(Expression expression) {
    int[] arguments = expression.arguments();
    Kind kind = expression.kind();
    if (arguments.length == 0) {
      return expression.operand();
    }
    Object first = evaluateExpression(arguments[0]);
    if (first == null) {
      return null;
    }
    if (kind == Kind.MEMBER) {
      return ((Domain) Objects.requireNonNull(expression.operand())).contains(first) ? first : null;
    }
    if (kind == Kind.EQUAL) {
      return first.equals(evaluateExpression(arguments[1])) ? first : null;
    }
    Object[] operands = new Object[arguments.length];
    operands[0] = first;
    for (int index = 1; index < arguments.length; index++) {
      Object value = evaluateExpression(arguments[index]);
      if (value == null) {
        return null;
      }
      operands[index] = value;
    }
    meter.setHeldBytes(heldBytes);
    return kind == Kind.GUARDED
        ? first
        : Functions.applyFunction(
            (ValueFunction) Objects.requireNonNull(expression.operand()), Arrays.asList(operands));
  }
}
