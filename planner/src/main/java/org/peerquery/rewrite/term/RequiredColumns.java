package org.peerquery.rewrite.term;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Goal;
import org.peerquery.logic.Output;

/** Restricts a goal to the rows that have a value in some columns. */
public final class RequiredColumns {
  private RequiredColumns() {}

  /**
   * Returns the goals whose union has the rows of the canonical {@code goal} with a value in each
   * of {@code columns}. Their required parts output those columns.
   */
  public static List<Goal> requireColumns(Goal goal, BitSet columns) {
    List<Goal> goals = List.of(goal);
    for (int column : columns.stream().toArray()) {
      List<Goal> restricted = new ArrayList<>();
      goals.forEach(each -> addRestrictedGoals(each, column, restricted));
      goals = restricted;
    }
    return goals;
  }

  private static void addRestrictedGoals(Goal goal, int column, List<Goal> results) {
    Output output = Outputs.findOutput(goal.required().getOutputArray(), column);
    if (output != null) {
      addTestedGoal(goal, output, results);
      return;
    }
    List<List<Conjunction>> groups = goal.groups();
    for (int index = 0; index < groups.size(); index++) {
      for (Conjunction alternative : groups.get(index)) {
        Output optional = Outputs.findOutput(alternative.getOutputArray(), column);
        if (optional != null) {
          Conjunction joined = Goals.joinParts(goal.required(), alternative);
          addTestedGoal(
              new Goal(
                  goal.variableCount(),
                  goal.columnCount(),
                  joined,
                  Lists.copyWithout(groups, index)),
              optional,
              results);
        }
      }
    }
  }

  /** Adds nothing if the required {@code output} never has a value. */
  private static void addTestedGoal(Goal goal, Output output, List<Goal> results) {
    List<Constraint.Member> tests = new ArrayList<>(output.guards());
    if (!TermSimplifier.simplifyMember(output.term(), Domain.VALUES, tests)) {
      return;
    }
    ConjunctionBuilder builder = new ConjunctionBuilder();
    builder.addBody(goal.required(), IntUnaryOperator.identity());
    tests.forEach(builder::addAnyConstraint);
    Output[] outputs = goal.required().getOutputArray().clone();
    outputs[Arrays.asList(outputs).indexOf(output)] =
        new Output(output.column(), output.term(), List.of());
    Conjunction required = builder.buildConjunction(outputs);
    if (Arrays.stream(required.getDomains()).noneMatch(Domain::isEmpty)) {
      results.add(Goals.replaceRequired(goal, required));
    }
  }
}
