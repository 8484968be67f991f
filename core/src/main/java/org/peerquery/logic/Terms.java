package org.peerquery.logic;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.EvaluationMeter;

/** Evaluates and traverses terms. {@code bindings} holds the value or NULL of each variable. */
public final class Terms {
  private Terms() {}

  /** The result stays charged to the thread's {@link EvaluationMeter}. */
  public static @Nullable Object evaluateTerm(Term term, @Nullable Object[] bindings) {
    return evaluateTerm(term, bindings, null);
  }

  public static @Nullable Object evaluateTerm(
      Term term, @Nullable Object[] bindings, @Nullable CallCache cache) {
    // Code from the C1 compiler runs a pattern switch and a growing list several times slower.
    if (term instanceof Term.Variable variable) {
      return bindings[variable.index()];
    }
    if (!(term instanceof Term.Call call)) {
      return ((Term.Constant) term).value();
    }
    EvaluationMeter meter = EvaluationMeter.getCurrent();
    if (!meter.isBound()) {
      return meter.<@Nullable Object, RuntimeException>callMetered(
          () -> evaluateTerm(term, bindings, cache));
    }
    long heldBytes = meter.getHeldBytes();
    Object[] arguments = new Object[call.getArgumentCount()];
    for (int index = 0; index < arguments.length; index++) {
      Object value = evaluateTerm(call.getArgument(index), bindings, cache);
      if (value == null) {
        meter.setHeldBytes(heldBytes);
        return null;
      }
      arguments[index] = value;
    }
    Object result =
        cache == null
            ? Functions.applyFunction(call.function(), Arrays.asList(arguments))
            : cache.applyFunction(call.function(), arguments);
    meter.holdResult(heldBytes, result);
    return result;
  }

  public static @Nullable Object evaluateOutput(Output output, @Nullable Object[] bindings) {
    return evaluateOutput(output, bindings, null);
  }

  public static @Nullable Object evaluateOutput(
      Output output, @Nullable Object[] bindings, @Nullable CallCache cache) {
    for (int guardIndex = 0; guardIndex < output.guards().size(); guardIndex++) {
      Constraint guard = output.guards().get(guardIndex);
      if (!testConstraint(guard, bindings, cache)) {
        return null;
      }
    }
    return evaluateTerm(output.term(), bindings, cache);
  }

  public static boolean testConstraint(Constraint constraint, @Nullable Object[] bindings) {
    return testConstraint(constraint, bindings, null);
  }

  public static boolean testConstraint(
      Constraint constraint, @Nullable Object[] bindings, @Nullable CallCache cache) {
    EvaluationMeter meter = EvaluationMeter.getCurrent();
    long heldBytes = meter.getHeldBytes();
    boolean holds =
        switch (constraint) {
          case Constraint.Member member ->
              member.domain().contains(evaluateTerm(member.term(), bindings, cache));
          case Constraint.Equal equal -> {
            Object left = evaluateTerm(equal.left(), bindings, cache);
            yield left != null && left.equals(evaluateTerm(equal.right(), bindings, cache));
          }
        };
    meter.setHeldBytes(heldBytes);
    return holds;
  }

  public static Term replaceVariables(Term term, IntFunction<Term> replacements) {
    if (term instanceof Term.Variable variable) {
      return replacements.apply(variable.index());
    }
    if (!(term instanceof Term.Call call)) {
      return term;
    }
    List<Term> arguments = new ArrayList<>(call.getArgumentCount());
    for (int index = 0; index < call.getArgumentCount(); index++) {
      arguments.add(replaceVariables(call.getArgument(index), replacements));
    }
    return new Term.Call(call.function(), arguments);
  }

  public static void visitVariables(Term term, IntConsumer visitor) {
    if (term instanceof Term.Variable variable) {
      visitor.accept(variable.index());
    } else if (term instanceof Term.Call call) {
      for (int index = 0; index < call.getArgumentCount(); index++) {
        Term argument = call.getArgument(index);
        visitVariables(argument, visitor);
      }
    }
  }

  public static void visitVariables(Constraint constraint, IntConsumer visitor) {
    switch (constraint) {
      case Constraint.Member member -> visitVariables(member.term(), visitor);
      case Constraint.Equal equal -> {
        visitVariables(equal.left(), visitor);
        visitVariables(equal.right(), visitor);
      }
    }
  }

  public static void visitVariables(Output output, IntConsumer visitor) {
    if (output.getCopiedVariable() != Output.COMPUTED) {
      visitor.accept(output.getCopiedVariable());
      return;
    }
    visitVariables(output.term(), visitor);
    for (int guardIndex = 0; guardIndex < output.guards().size(); guardIndex++) {
      Constraint guard = output.guards().get(guardIndex);
      visitVariables(guard, visitor);
    }
  }
}
