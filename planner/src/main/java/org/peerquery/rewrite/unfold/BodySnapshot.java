package org.peerquery.rewrite.unfold;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Output;
import org.peerquery.logic.Terms;
import org.peerquery.rewrite.term.ConjunctionBuilder;
import org.peerquery.rewrite.term.VariableSet;
import org.peerquery.rewrite.term.Variables;

/** Reads a unifier's state as a goal's required part, and later additions as its alternatives. */
final class BodySnapshot {
  private final Unifier unifier;
  private final ConjunctionBuilder builder;
  private final VariableSet readVariables;
  private final int mark;
  private final int atomCount;
  private final int constraintCount;
  private final int requiredUnionCount;

  /** {@code readVariables} collects what the built parts read; other positions become unused. */
  BodySnapshot(Unifier unifier, ConjunctionBuilder builder, VariableSet readVariables) {
    this.unifier = unifier;
    this.builder = builder;
    this.readVariables = readVariables;
    mark = unifier.getMark();
    atomCount = unifier.getAtomCount();
    constraintCount = unifier.getCallConstraints().size();
    requiredUnionCount = unifier.getRequiredUnionCount();
  }

  /** Returns the required part. The alternatives must be built first, and then undone. */
  Conjunction buildRequired(Output[] outputs) {
    return buildConjunction(0, 0, 0, outputs);
  }

  /**
   * Returns what was added since this snapshot, or null if no alternative can express it: it
   * equates required variables, or demands that a required atom is a stored row.
   */
  @Nullable Conjunction buildAlternative(Output[] outputs) {
    if (unifier.getRequiredUnionCount() > requiredUnionCount) {
      return null;
    }
    for (int index = atomCount; index < unifier.getAtomCount(); index++) {
      Unifier.BodyAtom atom = unifier.getAtom(index);
      if (atom.storedOnly() && unifier.isRequired(unifier.findRoot(atom.getRowVariable()))) {
        return null;
      }
    }
    return buildConjunction(mark, atomCount, constraintCount, outputs);
  }

  private Conjunction buildConjunction(
      int firstMark, int firstAtom, int firstConstraint, Output[] outputs) {
    readVariables.addOutputs(outputs);
    unifier.collectDomains(firstMark, builder, readVariables);
    List<Constraint> calls = unifier.getCallConstraints();
    for (int index = firstConstraint; index < calls.size(); index++) {
      Constraint constraint = Variables.renameConstraint(calls.get(index), unifier::findRoot);
      if (!(constraint instanceof Constraint.Equal equal && equal.left().equals(equal.right()))) {
        Terms.visitVariables(constraint, readVariables);
        builder.addConstraint(constraint);
      }
    }
    for (int index = firstAtom; index < unifier.getAtomCount(); index++) {
      Unifier.BodyAtom atom = unifier.getAtom(index);
      // Of the atoms that were merged into one row, the root stands for all.
      if (unifier.findRoot(atom.getRowVariable()) == atom.getRowVariable()) {
        builder.addAtom(buildAtom(atom, outputs));
      }
    }
    return builder.buildConjunction(outputs);
  }

  private Atom buildAtom(Unifier.BodyAtom atom, Output[] outputs) {
    int width = atom.width();
    for (Output output : outputs) {
      // The row variable follows the columns, and only an output can read it.
      width = output.getCopiedVariable() == atom.getRowVariable() ? atom.width() + 1 : width;
    }
    while (width > 0 && getVariable(atom, width - 1) == Atom.UNUSED) {
      width--;
    }
    int[] columns = new int[width];
    for (int column = 0; column < width; column++) {
      columns[column] = getVariable(atom, column);
    }
    return new Atom(
        atom.tableIndex(), columns, unifier.hasStoredAtom() && isStoredRow(atom.getRowVariable()));
  }

  private int getVariable(Unifier.BodyAtom atom, int column) {
    int root = unifier.findRoot(atom.firstVariable() + column);
    return readVariables.contains(root) || unifier.getDomain(root) != null ? root : Atom.UNUSED;
  }

  private boolean isStoredRow(int rowVariable) {
    for (int index = 0; index < unifier.getAtomCount(); index++) {
      if (unifier.getAtom(index).storedOnly()
          && unifier.findRoot(unifier.getAtom(index).getRowVariable()) == rowVariable) {
        return true;
      }
    }
    return false;
  }
}
