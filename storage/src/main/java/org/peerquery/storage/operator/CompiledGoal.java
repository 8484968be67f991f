package org.peerquery.storage.operator;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Domain;
import org.peerquery.logic.DomainPushdown;
import org.peerquery.logic.Goal;
import org.peerquery.logic.Output;
import org.peerquery.storage.lookup.IndexLayout;

/**
 * A goal with what is known before a request arrives. Block joins are planned on first use, because
 * most requests need none. Used by one thread.
 *
 * <p>A binding is an array of the variables, then the result's cells, then the origin slot of
 * {@link GroupOperator}.
 */
final class CompiledGoal {
  private static final int MAX_CACHED_PROMOTIONS = 16;

  private final Goal goal;
  private final IndexLayout layout;
  private final int partCount;
  private final @Nullable Output[] requiredOutputs;
  private final @Nullable JoinSequence[] sequencesByStart;
  private @Nullable Domain @Nullable [] constantDomains;
  private @Nullable List<List<JoinSequence>> groupSequences;
  private @Nullable Map<Integer, List<CompiledGoal>> promotions;

  CompiledGoal(Goal goal, IndexLayout layout, int partCount) {
    this.goal = goal;
    this.layout = layout;
    this.partCount = partCount;
    this.requiredOutputs = new Output[goal.columnCount()];
    for (Output output : goal.required().getOutputArray()) {
      requiredOutputs[output.column()] = output;
    }
    this.sequencesByStart = new JoinSequence[Math.max(1, goal.required().atoms().size())];
  }

  static @Nullable Domain[] findConstantDomains(Conjunction conjunction, int variableCount) {
    @Nullable Domain[] domains = new Domain[variableCount];
    DomainPushdown.pushConstraints(conjunction.constraints(), domains);
    return domains;
  }

  Goal getGoal() {
    return goal;
  }

  /** Returns the number of atoms and groups, each of which buffers bindings. */
  int getPartCount() {
    return partCount;
  }

  @Nullable Output findRequiredOutput(int column) {
    return requiredOutputs[column];
  }

  /** Returns an array that the caller must not modify. */
  @Nullable Domain[] getConstantDomains() {
    if (constantDomains == null) {
      constantDomains = findConstantDomains(goal.required(), goal.variableCount());
    }
    return constantDomains;
  }

  JoinSequence planRequiredPart(int startAtomIndex) {
    JoinSequence sequence = sequencesByStart[startAtomIndex];
    if (sequence == null) {
      sequence =
          new JoinPlanner(
                  goal.required(),
                  goal.variableCount(),
                  layout,
                  new BitSet(),
                  findGroupVariables(0))
              .planSequence(startAtomIndex);
      sequencesByStart[startAtomIndex] = sequence;
    }
    return sequence;
  }

  /** Returns the plan of each alternative of each group. */
  List<List<JoinSequence>> planGroups() {
    if (groupSequences == null) {
      BitSet requiredVariables = new BitSet();
      goal.required()
          .atoms()
          .forEach(atom -> requiredVariables.or(JoinPlanner.findVariables(atom)));
      List<List<JoinSequence>> sequences = new ArrayList<>();
      for (List<Conjunction> group : goal.groups()) {
        BitSet laterVariables = findGroupVariables(sequences.size() + 1);
        laterVariables.and(requiredVariables);
        sequences.add(
            group.stream()
                .map(
                    alternative ->
                        new JoinPlanner(
                                alternative,
                                goal.variableCount(),
                                layout,
                                requiredVariables,
                                laterVariables)
                            .planSequence(JoinPlanner.ANY_ATOM))
                .toList());
      }
      groupSequences = sequences;
    }
    return groupSequences;
  }

  /**
   * Returns the goals that together yield the rows with a value in the optional {@code column}: one
   * for each alternative that outputs it, with that alternative made required.
   */
  List<CompiledGoal> promoteAlternatives(int column) {
    if (promotions == null) {
      promotions = new HashMap<>();
    }
    List<CompiledGoal> promoted = promotions.get(column);
    if (promoted != null) {
      return promoted;
    }
    promoted = new ArrayList<>();
    for (int groupIndex = 0; groupIndex < goal.groups().size(); groupIndex++) {
      for (Conjunction alternative : goal.groups().get(groupIndex)) {
        if (alternative.outputs().stream().anyMatch(output -> output.column() == column)) {
          promoted.add(promoteAlternative(groupIndex, alternative));
        }
      }
    }
    if (promotions.size() + promoted.size() <= MAX_CACHED_PROMOTIONS) {
      promotions.put(column, promoted);
    }
    return promoted;
  }

  private CompiledGoal promoteAlternative(int groupIndex, Conjunction alternative) {
    Conjunction required = goal.required();
    List<List<Conjunction>> otherGroups = new ArrayList<>(goal.groups());
    otherGroups.remove(groupIndex);
    Conjunction merged =
        new Conjunction(
            concatenateLists(required.atoms(), alternative.atoms()),
            concatenateLists(required.constraints(), alternative.constraints()),
            concatenateLists(required.outputs(), alternative.outputs()));
    return new CompiledGoal(
        new Goal(goal.variableCount(), goal.columnCount(), merged, otherGroups), layout, partCount);
  }

  private BitSet findGroupVariables(int firstGroupIndex) {
    BitSet variables = new BitSet();
    for (List<Conjunction> group : goal.groups().subList(firstGroupIndex, goal.groups().size())) {
      for (Conjunction alternative : group) {
        variables.or(
            JoinPlanner.findVariables(
                alternative.atoms(), alternative.constraints(), alternative.outputs()));
      }
    }
    return variables;
  }

  private static <T> List<T> concatenateLists(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
