package org.peerquery.rewrite.unfold;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Goal;
import org.peerquery.logic.Output;
import org.peerquery.logic.Terms;
import org.peerquery.rewrite.containment.Containment;
import org.peerquery.rewrite.term.ConjunctionBuilder;
import org.peerquery.rewrite.term.Goals;
import org.peerquery.rewrite.term.Lists;
import org.peerquery.rewrite.term.VariableSet;
import org.peerquery.rewrite.term.Variables;
import org.peerquery.rewrite.term.WorkMeter;

/**
 * Prunes a choice of rules for the first atoms of a goal if an earlier choice contains it with the
 * frontier fixed. The frontier is the set of bound variables that the rest of the goal reads, so
 * every continuation of the later choice is contained in the same continuation of the earlier one.
 */
final class PrefixPruner {
  private static final int MAX_UNPRUNED_COMBINATION_COUNT = 32;

  /** The work on containment past which no further prefix is pruned. */
  private static final int WORK_LIMIT = 2_000_000;

  private final WorkMeter meter;
  private final Containment containment;
  private final ConjunctionBuilder builder = new ConjunctionBuilder();
  private final VariableSet readVariables = new VariableSet();
  private final Map<List<Object>, List<Goal>> prefixesBySignature = new HashMap<>();
  private final BitSet[] frontiers;
  private final Conjunction orderedPart;

  /** Returns null if {@code goal} has too few rule combinations to need pruning. */
  static @Nullable PrefixPruner createPruner(Goal goal, RuleSet rules, WorkMeter meter) {
    double combinationCount = 1;
    for (Atom atom : goal.required().getAtomArray()) {
      int ruleCount = 0;
      for (CompiledRule rule : rules.findRules(atom)) {
        ruleCount += rule.contradictsAtom(atom, goal.required()) ? 0 : 1;
      }
      combinationCount *= Math.max(1, ruleCount);
    }
    return combinationCount > MAX_UNPRUNED_COMBINATION_COUNT
        ? new PrefixPruner(goal, rules, meter.createSibling())
        : null;
  }

  /** Orders the required atoms greedily by the size of the frontier, with code atoms last. */
  private PrefixPruner(Goal goal, RuleSet rules, WorkMeter meter) {
    this.meter = meter;
    containment = new Containment(meter);
    Conjunction required = goal.required();
    BitSet pinned = new BitSet();
    required.outputs().forEach(output -> Terms.visitVariables(output, pinned::set));
    for (Constraint constraint : required.getOtherConstraints()) {
      Terms.visitVariables(constraint, pinned::set);
    }
    Goals.listAlternatives(goal).forEach(part -> Variables.visitConjunction(part, pinned::set));
    BitSet bound = new BitSet();
    List<Atom> remaining = new ArrayList<>(rules.moveCodeAtomsLast(required).atoms());
    Atom[] ordered = new Atom[remaining.size()];
    frontiers = new BitSet[ordered.length];
    for (int position = 0; position < ordered.length; position++) {
      int bestIndex = 0;
      for (int index = 0;
          index < remaining.size()
              && rules.isCodeAtom(remaining.get(index)) == rules.isCodeAtom(remaining.getFirst());
          index++) {
        meter.spendWork();
        BitSet needed = Variables.collectFromAtoms(Lists.copyWithout(remaining, index));
        needed.or(pinned);
        BitSet frontier = (BitSet) bound.clone();
        Variables.visitAtom(remaining.get(index), frontier::set);
        frontier.and(needed);
        if (index == 0 || frontier.cardinality() < frontiers[position].cardinality()) {
          bestIndex = index;
          frontiers[position] = frontier;
        }
      }
      ordered[position] = remaining.remove(bestIndex);
      Variables.visitAtom(ordered[position], bound::set);
    }
    orderedPart = Goals.replaceAtoms(required, ordered);
  }

  Conjunction getOrderedPart() {
    return orderedPart;
  }

  /** Returns false if the choices up to {@code atomIndex} are redundant. */
  boolean addPrefix(int atomIndex, Unifier unifier, Substitution substitution) {
    List<Object> signature = new ArrayList<>(List.of(atomIndex));
    List<Output> outputs = new ArrayList<>();
    if (meter.getSpentWork() > WORK_LIMIT
        || !frontiers[atomIndex].stream()
            .allMatch(variable -> substitution.describeBinding(variable, signature, outputs))) {
      return true;
    }
    readVariables.clear();
    Goal prefix =
        new Goal(
            unifier.getVariableCount(),
            outputs.size(),
            new BodySnapshot(unifier, builder, readVariables)
                .buildRequired(outputs.toArray(Output[]::new)),
            List.of());
    meter.spendWork(unifier.getVariableCount());
    List<Goal> earlier = prefixesBySignature.computeIfAbsent(signature, _ -> new ArrayList<>());
    return earlier.reversed().stream().noneMatch(other -> containment.containsGoal(other, prefix))
        && earlier.add(prefix);
  }
}
