package org.peerquery.rewrite.term;

import java.util.Arrays;
import java.util.function.IntConsumer;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Output;
import org.peerquery.logic.Terms;

/** A set of small integers that grows on demand and empties in constant time. */
public final class VariableSet implements IntConsumer {
  private int[] generations = new int[256];
  private int generation = 1;

  public void clear() {
    generation++;
  }

  public boolean contains(int variable) {
    return variable < generations.length && generations[variable] == generation;
  }

  public void add(int variable) {
    if (variable >= generations.length) {
      generations = Arrays.copyOf(generations, 2 * variable);
    }
    generations[variable] = generation;
  }

  @Override
  public void accept(int variable) {
    add(variable);
  }

  public void addAtom(Atom atom) {
    for (int column = 0; column < atom.getWidth(); column++) {
      if (atom.getVariable(column) != Atom.UNUSED) {
        add(atom.getVariable(column));
      }
    }
  }

  public void addOutputs(Output[] outputs) {
    for (Output output : outputs) {
      Terms.visitVariables(output, this);
    }
  }

  /** Adds the variables that the constraints and outputs of {@code part} read. */
  public void addTerms(Conjunction part) {
    for (int variable : part.getBoundedVariables()) {
      add(variable);
    }
    for (Constraint constraint : part.getOtherConstraints()) {
      Terms.visitVariables(constraint, this);
    }
    addOutputs(part.getOutputArray());
  }
}
