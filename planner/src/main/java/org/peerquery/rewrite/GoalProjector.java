package org.peerquery.rewrite;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Goal;
import org.peerquery.logic.Output;
import org.peerquery.logic.Selection;
import org.peerquery.logic.Term;

/**
 * Applies one {@link Projection} to goals. An alternative whose output is filtered becomes
 * required.
 */
final class GoalProjector {
  private static final int MAX_COMBINATION_COUNT = 64;

  private final int[] columns;
  private final Selection.Filter[] filters;
  private final ConjunctionBuilder builder = new ConjunctionBuilder();
  private final ArrayList<Conjunction> requiredParts = new ArrayList<>();
  private final ArrayList<Conjunction[]> optionalGroups = new ArrayList<>();
  private final ArrayList<Constraint.Member> members = new ArrayList<>();
  private final ArrayList<Output> outputs = new ArrayList<>();
  private int combinationCount;

  GoalProjector(Projection projection) {
    columns = projection.columns().stream().mapToInt(Integer::intValue).toArray();
    filters = projection.filters().toArray(Selection.Filter[]::new);
  }

  /** Returns goals, not minimal, whose union is the projection, or null if there are too many. */
  @Nullable List<Goal> projectGoal(Goal goal) {
    List<Goal> results = new ArrayList<>(1);
    combinationCount = 0;
    requiredParts.add(goal.required());
    chooseAlternatives(goal, 0, results);
    requiredParts.clear();
    return combinationCount > MAX_COMBINATION_COUNT ? null : results;
  }

  private void chooseAlternatives(Goal goal, int groupIndex, List<Goal> results) {
    if (combinationCount > MAX_COMBINATION_COUNT) {
      return;
    }
    if (groupIndex == goal.getGroupArrays().length) {
      combinationCount++;
      Conjunction required = buildRequired();
      if (required != null) {
        results.add(
            new Goal(
                goal.variableCount(),
                columns.length,
                required,
                optionalGroups.toArray(new Conjunction[0][])));
      }
      return;
    }
    Conjunction[] group = goal.getGroupArrays()[groupIndex];
    if (hasFilteredOutput(group)) {
      for (Conjunction alternative : group) {
        requiredParts.add(alternative);
        chooseAlternatives(goal, groupIndex + 1, results);
        requiredParts.removeLast();
      }
      return;
    }
    Conjunction[] projected = projectGroup(group);
    if (projected.length > 0) {
      optionalGroups.add(projected);
    }
    chooseAlternatives(goal, groupIndex + 1, results);
    optionalGroups.remove(projected);
  }

  private boolean hasFilteredOutput(Conjunction[] group) {
    for (Conjunction alternative : group) {
      for (Selection.Filter filter : filters) {
        if (Outputs.findOutput(alternative.getOutputArray(), filter.column()) != null) {
          return true;
        }
      }
    }
    return false;
  }

  private Conjunction[] projectGroup(Conjunction[] group) {
    Conjunction[] projected = new Conjunction[group.length];
    int count = 0;
    for (Conjunction alternative : group) {
      outputs.clear();
      addOutputs(alternative);
      if (!outputs.isEmpty()) {
        projected[count++] =
            alternative.withOutputs(outputs.toArray(ConjunctionBuilder.NO_OUTPUTS));
      }
    }
    return count == group.length ? projected : Arrays.copyOf(projected, count);
  }

  /** Returns null if the chosen parts have no row that passes the filters. */
  private @Nullable Conjunction buildRequired() {
    members.clear();
    for (Selection.Filter filter : filters) {
      Output output = null;
      for (int index = 0; output == null && index < requiredParts.size(); index++) {
        output = Outputs.findOutput(requiredParts.get(index).getOutputArray(), filter.column());
      }
      if (output == null
          || !TermSimplifier.simplifyMember(output.term(), filter.domain(), members)) {
        return null;
      }
      members.addAll(output.guards());
    }
    outputs.clear();
    for (Conjunction part : requiredParts) {
      addBody(part);
      addOutputs(part);
    }
    for (Constraint.Member member : members) {
      if (member.term() instanceof Term.Variable variable) {
        builder.addDomain(variable.index(), member.domain());
      } else {
        builder.addConstraint(member);
      }
    }
    Conjunction required = builder.buildConjunction(outputs.toArray(ConjunctionBuilder.NO_OUTPUTS));
    for (Domain domain : required.getDomains()) {
      if (domain.isEmpty()) {
        return null;
      }
    }
    return required;
  }

  private void addBody(Conjunction part) {
    for (Atom atom : part.getAtomArray()) {
      builder.addAtom(atom);
    }
    for (int index = 0; index < part.getDomains().length; index++) {
      builder.addDomain(part.getBoundedVariables()[index], part.getDomains()[index]);
    }
    for (Constraint constraint : part.getOtherConstraints()) {
      builder.addConstraint(constraint);
    }
  }

  private void addOutputs(Conjunction part) {
    for (Output output : part.getOutputArray()) {
      for (int column = 0; column < columns.length; column++) {
        if (columns[column] == output.column()) {
          outputs.add(new Output(column, output.term(), output.guards()));
        }
      }
    }
  }
}
