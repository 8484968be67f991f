package org.peerquery.storage.operator;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Output;
import org.peerquery.logic.Term;
import org.peerquery.logic.Terms;
import org.peerquery.storage.lookup.ColumnAccess;
import org.peerquery.storage.lookup.IndexLayout;
import org.peerquery.storage.operator.JoinSequence.JoinKey;
import org.peerquery.storage.operator.JoinSequence.Projection;
import org.peerquery.storage.operator.JoinSequence.Step;

/**
 * Orders the atoms of a conjunction greedily, and places each constraint and output at its earliest
 * step. Used once.
 */
final class JoinPlanner {
  static final int ANY_ATOM = -1;

  /** The ways to reach an atom, from best to worst. */
  private enum JoinRank {
    UNIQUE_KEY,
    INDEXED_KEY,
    UNINDEXED_KEY,
    CROSS_PRODUCT
  }

  private final IndexLayout layout;
  private final List<Atom> atoms;
  private final List<Constraint> constraints;
  private final List<Output> outputs;
  private final @Nullable Domain[] constantDomains;
  private final BitSet boundVariables;
  private final BitSet laterVariables;

  /** {@code laterVariables} are those that the bindings must still hold after the last step. */
  JoinPlanner(
      Conjunction conjunction,
      int variableCount,
      IndexLayout layout,
      BitSet boundVariables,
      BitSet laterVariables) {
    this.layout = layout;
    this.atoms = new ArrayList<>(conjunction.atoms());
    this.constraints = new ArrayList<>(conjunction.constraints());
    this.outputs = new ArrayList<>(conjunction.outputs());
    this.constantDomains = CompiledGoal.findConstantDomains(conjunction, variableCount);
    this.boundVariables = (BitSet) boundVariables.clone();
    this.laterVariables = laterVariables;
  }

  JoinSequence planSequence(int startAtomIndex) {
    Projection entry = planProjection();
    List<Step> steps = new ArrayList<>();
    while (!atoms.isEmpty()) {
      steps.add(
          planStep(
              atoms.remove(
                  steps.isEmpty() && startAtomIndex != ANY_ATOM
                      ? startAtomIndex
                      : chooseAtomIndex())));
    }
    CompiledSubquery.checkSubquery(
        constraints.isEmpty() && outputs.isEmpty(), "a variable occurs in no atom");
    return new JoinSequence(entry, steps, constantDomains);
  }

  private int chooseAtomIndex() {
    int bestIndex = 0;
    JoinRank bestRank = JoinRank.CROSS_PRODUCT;
    for (int index = 0; index < atoms.size() && bestRank != JoinRank.UNIQUE_KEY; index++) {
      JoinRank rank = rankAtom(atoms.get(index));
      if (rank.compareTo(bestRank) < 0) {
        bestIndex = index;
        bestRank = rank;
      }
    }
    return bestIndex;
  }

  private JoinRank rankAtom(Atom atom) {
    BitSet keyVariables = new BitSet();
    findJoinKeys(atom).forEach(key -> Terms.visitVariables(key.rowTerm(), keyVariables::set));
    JoinRank rank = keyVariables.isEmpty() ? JoinRank.CROSS_PRODUCT : JoinRank.UNINDEXED_KEY;
    for (int index = 0; index < atom.getWidth(); index++) {
      ColumnAccess column = layout.getColumn(atom.getTableIndex(), index);
      if (atom.getVariable(index) != Atom.UNUSED
          && keyVariables.get(atom.getVariable(index))
          && column.isIndexed()) {
        rank =
            column.isUnique() || rank == JoinRank.UNIQUE_KEY
                ? JoinRank.UNIQUE_KEY
                : JoinRank.INDEXED_KEY;
      }
    }
    return rank;
  }

  private List<JoinKey> findJoinKeys(Atom atom) {
    BitSet atomVariables = findVariables(atom);
    List<JoinKey> keys = new ArrayList<>();
    for (int variable = atomVariables.nextSetBit(0);
        variable >= 0;
        variable = atomVariables.nextSetBit(variable + 1)) {
      if (boundVariables.get(variable)) {
        keys.add(new JoinKey(new Term.Variable(variable), new Term.Variable(variable)));
      }
    }
    for (Constraint constraint : constraints) {
      if (constraint instanceof Constraint.Equal equal) {
        for (JoinKey key :
            List.of(
                new JoinKey(equal.left(), equal.right()),
                new JoinKey(equal.right(), equal.left()))) {
          if (containsAll(boundVariables, findVariables(key.bindingTerm()))
              && containsAll(atomVariables, findVariables(key.rowTerm()))) {
            keys.add(key);
          }
        }
      }
    }
    return keys;
  }

  private Step planStep(Atom atom) {
    List<JoinKey> keys = findJoinKeys(atom);
    BitSet atomVariables = findVariables(atom);
    BitSet newVariables = (BitSet) atomVariables.clone();
    newVariables.andNot(boundVariables);
    List<Constraint> rowConstraints = removeConstraints(atomVariables);
    boundVariables.or(atomVariables);
    Projection projection = planProjection();
    BitSet usedVariables = findLiveVariables();
    usedVariables.or(findVariables(List.of(), List.of(), projection.outputs()));
    boolean existential = !usedVariables.intersects(newVariables);
    usedVariables.or(findVariables(List.of(), projection.constraints(), List.of()));
    keys.forEach(key -> Terms.visitVariables(key.rowTerm(), usedVariables::set));
    usedVariables.and(atomVariables);
    return new Step(
        atom,
        keys,
        findRepeatedColumns(atom),
        rowConstraints,
        toArray(usedVariables),
        existential,
        projection);
  }

  private Projection planProjection() {
    List<Constraint> readyConstraints = removeConstraints(boundVariables);
    List<Output> readyOutputs = new ArrayList<>();
    for (Iterator<Output> iterator = outputs.iterator(); iterator.hasNext(); ) {
      Output output = iterator.next();
      if (containsAll(boundVariables, findVariables(List.of(), List.of(), List.of(output)))) {
        readyOutputs.add(output);
        iterator.remove();
      }
    }
    BitSet dropped = (BitSet) boundVariables.clone();
    dropped.andNot(findLiveVariables());
    return new Projection(readyConstraints, readyOutputs, toArray(dropped));
  }

  private List<Constraint> removeConstraints(BitSet availableVariables) {
    List<Constraint> ready = new ArrayList<>();
    for (Iterator<Constraint> iterator = constraints.iterator(); iterator.hasNext(); ) {
      Constraint constraint = iterator.next();
      if (containsAll(
          availableVariables, findVariables(List.of(), List.of(constraint), List.of()))) {
        ready.add(constraint);
        iterator.remove();
      }
    }
    return ready;
  }

  private BitSet findLiveVariables() {
    BitSet live = findVariables(atoms, constraints, outputs);
    live.or(laterVariables);
    return live;
  }

  static BitSet findVariables(Atom atom) {
    BitSet variables = new BitSet();
    for (int column = 0; column < atom.getWidth(); column++) {
      if (atom.getVariable(column) != Atom.UNUSED) {
        variables.set(atom.getVariable(column));
      }
    }
    return variables;
  }

  static BitSet findVariables(
      List<Atom> atoms, List<Constraint> constraints, List<Output> outputs) {
    BitSet variables = new BitSet();
    IntConsumer visitor = variables::set;
    for (Atom atom : atoms) {
      variables.or(findVariables(atom));
    }
    for (Constraint constraint : constraints) {
      Terms.visitVariables(constraint, visitor);
    }
    for (Output output : outputs) {
      Terms.visitVariables(output, visitor);
    }
    return variables;
  }

  private static BitSet findVariables(Term term) {
    BitSet variables = new BitSet();
    Terms.visitVariables(term, variables::set);
    return variables;
  }

  private static boolean containsAll(BitSet superset, BitSet subset) {
    for (int bit = subset.nextSetBit(0); bit >= 0; bit = subset.nextSetBit(bit + 1)) {
      if (!superset.get(bit)) {
        return false;
      }
    }
    return true;
  }

  private static int[] toArray(BitSet bits) {
    int[] array = new int[bits.cardinality()];
    for (int index = 0, bit = bits.nextSetBit(0); bit >= 0; bit = bits.nextSetBit(bit + 1)) {
      array[index++] = bit;
    }
    return array;
  }

  private static int[] findRepeatedColumns(Atom atom) {
    BitSet seenVariables = new BitSet();
    BitSet columns = new BitSet();
    for (int column = atom.getWidth() - 1; column >= 0; column--) {
      int variable = atom.getVariable(column);
      if (variable != Atom.UNUSED) {
        columns.set(column, seenVariables.get(variable));
        seenVariables.set(variable);
      }
    }
    return toArray(columns);
  }
}
