package org.peerquery.rewrite;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Goal;
import org.peerquery.logic.Output;

/**
 * Sizes of a goal, which order the search and reveal a cycle on which goals keep growing.
 *
 * @param filterCount the distinct ranges and value lists that restrict the required part
 * @param selfJoinCount the joins of one table with itself on a shared column or a function
 * @param size the atoms of the required part and the largest alternative, or the deepest nesting of
 *     functions if that is greater
 */
record GoalMeasures(
    int lostColumnCount, int filterCount, int selfJoinCount, int size, boolean expandable) {
  /** The most atoms, alternatives and constraints on calls in a goal, within what peers accept. */
  private static final int MAX_PART_COUNT = 400;

  /** Returns whether {@code goal} is too large to minimize in bounded time, or to evaluate. */
  static boolean isOversized(Goal goal) {
    int partCount = countParts(goal.required());
    for (Conjunction[] group : goal.getGroupArrays()) {
      for (Conjunction alternative : group) {
        partCount += countParts(alternative);
      }
    }
    return partCount > MAX_PART_COUNT;
  }

  private static int countParts(Conjunction part) {
    return 1 + part.getAtomArray().length + part.getOtherConstraints().length;
  }

  static GoalMeasures measureGoal(Goal goal, CompiledPeer peer) {
    Conjunction required = goal.required();
    Atom[] atoms = required.getAtomArray();
    BitSet knownColumns = new BitSet();
    int optionalSelfJoinCount = 0;
    int size = measureSize(required, 0, knownColumns);
    for (Conjunction[] group : goal.getGroupArrays()) {
      for (Conjunction alternative : group) {
        optionalSelfJoinCount =
            Math.max(optionalSelfJoinCount, countSelfJoins(alternative, atoms, peer));
        size = Math.max(size, measureSize(alternative, atoms.length, knownColumns));
      }
    }
    boolean expandable = true;
    for (Atom atom : atoms) {
      expandable &= !atom.isStoredOnly();
    }
    return new GoalMeasures(
        goal.columnCount() - knownColumns.cardinality(),
        countFilters(required),
        countSelfJoins(required, new Atom[0], peer) + optionalSelfJoinCount,
        size,
        expandable);
  }

  private static int measureSize(Conjunction part, int contextAtomCount, BitSet knownColumns) {
    int size = contextAtomCount + part.getAtomArray().length;
    for (Output output : part.getOutputArray()) {
      knownColumns.set(output.column());
      size = Math.max(size, TermSimplifier.measureDepth(output.term()));
    }
    for (Constraint constraint : part.getOtherConstraints()) {
      if (constraint instanceof Constraint.Member member) {
        size = Math.max(size, TermSimplifier.measureDepth(member.term()));
      }
    }
    return size;
  }

  /** Omits single values, which mostly select a role or a property and lose no row. */
  private static int countFilters(Conjunction part) {
    List<Domain> filters = new ArrayList<>(0);
    for (Domain domain : part.getDomains()) {
      if (!domain.containsAll(Domain.VALUES)
          && !(domain.intervals().size() == 1 && domain.intervals().getFirst().isPoint())
          && !filters.contains(domain)) {
        filters.add(domain);
      }
    }
    return filters.size();
  }

  private static int countSelfJoins(Conjunction part, Atom[] context, CompiledPeer peer) {
    Atom[] atoms = part.getAtomArray();
    BitSet joinVariables = new BitSet(0);
    for (int left = 0; left < atoms.length; left++) {
      for (int right = left + 1; right < atoms.length + context.length; right++) {
        Atom other = right < atoms.length ? atoms[right] : context[right - atoms.length];
        if (atoms[left].getTableIndex() == other.getTableIndex()) {
          collectSharedJoins(atoms[left], other, peer, joinVariables);
        }
      }
    }
    int count = joinVariables.cardinality();
    for (Constraint constraint : part.getOtherConstraints()) {
      count += constraint instanceof Constraint.Equal ? 1 : 0;
    }
    return count;
  }

  private static void collectSharedJoins(
      Atom left, Atom right, CompiledPeer peer, BitSet joinVariables) {
    for (int column = 0; column < left.getWidth(); column++) {
      int variable = left.getVariable(column);
      if (variable != Atom.UNUSED) {
        for (int other = 0; other < right.getWidth(); other++) {
          if (right.getVariable(other) == variable
              && !peer.isLocalColumn(left.getTableIndex(), column)) {
            joinVariables.set(variable);
          }
        }
      }
    }
  }
}
