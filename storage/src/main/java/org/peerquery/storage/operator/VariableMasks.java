package org.peerquery.storage.operator;

import java.util.function.IntConsumer;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Goal;
import org.peerquery.logic.Output;
import org.peerquery.logic.Terms;

/** Sets of a goal's variables as the bits of a {@code long}, for {@link LookupJoin}. */
final class VariableMasks {
  private static final class MaskBuilder implements IntConsumer {
    long variables;

    @Override
    public void accept(int variable) {
      variables |= 1L << variable;
    }
  }

  private VariableMasks() {}

  /**
   * Returns whether {@code goal} fits the bit masks and is valid. The block joins report errors.
   */
  static boolean supportsGoal(Goal goal, int partCount) {
    boolean supported =
        goal.variableCount() <= Long.SIZE
            && partCount < Integer.SIZE
            && bindsAllVariables(goal.required(), 0);
    long requiredVariables = findVariables(goal.required());
    for (Conjunction[] group : goal.getGroupArrays()) {
      for (Conjunction alternative : group) {
        supported &= bindsAllVariables(alternative, requiredVariables);
      }
    }
    return supported;
  }

  private static boolean bindsAllVariables(Conjunction part, long outerVariables) {
    MaskBuilder used = new MaskBuilder();
    for (int variable : part.getBoundedVariables()) {
      used.accept(variable);
    }
    for (Constraint constraint : part.getOtherConstraints()) {
      Terms.visitVariables(constraint, used);
    }
    for (Output output : part.getOutputArray()) {
      Terms.visitVariables(output, used);
    }
    return (used.variables & ~(outerVariables | findVariables(part))) == 0;
  }

  private static long findVariables(Conjunction part) {
    long variables = 0;
    for (Atom atom : part.getAtomArray()) {
      variables |= findVariables(atom);
    }
    return variables;
  }

  static long findVariables(Atom atom) {
    long variables = 0;
    for (int column = 0; column < atom.getWidth(); column++) {
      variables |= atom.getVariable(column) == Atom.UNUSED ? 0 : 1L << atom.getVariable(column);
    }
    return variables;
  }

  static boolean containsVariable(long variables, int variable) {
    return variable != Atom.UNUSED && (variables & 1L << variable) != 0;
  }
}
