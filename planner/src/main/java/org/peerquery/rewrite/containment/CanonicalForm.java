package org.peerquery.rewrite.containment;

import java.util.Arrays;
import java.util.Comparator;
import java.util.function.IntUnaryOperator;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Goal;
import org.peerquery.logic.Output;
import org.peerquery.rewrite.term.ConjunctionBuilder;
import org.peerquery.rewrite.term.VariableSet;
import org.peerquery.rewrite.term.Variables;

/**
 * Sorts the parts of a goal and numbers its variables densely in order of appearance, so that equal
 * rewritings usually have equal bytes. A variable that no term reads becomes unused; a join
 * variable always has a constraint, so it stays.
 */
public final class CanonicalForm {
  private static final Comparator<Output> OUTPUT_ORDER =
      (left, right) -> left.column() - right.column();
  private static final Comparator<Conjunction[]> GROUP_ORDER =
      (left, right) -> left[0].getOutputArray()[0].column() - right[0].getOutputArray()[0].column();

  private final VariableSet usedVariables = new VariableSet();
  private final ConjunctionBuilder builder = new ConjunctionBuilder();
  private final Comparator<Atom> atomOrder = this::compareAtoms;
  private final IntUnaryOperator renaming = this::getNumber;

  /** One more than the new number of each variable, so that 0 marks one without a number. */
  private int[] numbers = new int[0];

  private int variableCount;

  public Goal canonicalizeGoal(Goal goal) {
    numbers = new int[goal.variableCount()];
    variableCount = 0;
    usedVariables.clear();
    usedVariables.addTerms(goal.required());
    for (Conjunction[] group : goal.getGroupArrays()) {
      for (Conjunction alternative : group) {
        usedVariables.addTerms(alternative);
      }
    }
    Conjunction required = renumberConjunction(goal.required());
    int requiredCount = variableCount;
    Conjunction[][] groups = goal.getGroupArrays().clone();
    Arrays.sort(groups, GROUP_ORDER);
    for (int groupIndex = 0; groupIndex < groups.length; groupIndex++) {
      Conjunction[] group = groups[groupIndex].clone();
      for (int index = 0; index < group.length; index++) {
        // Alternatives can use the same variable for different things.
        usedVariables.clear();
        usedVariables.addTerms(group[index]);
        for (int variable = 0; variable < numbers.length; variable++) {
          numbers[variable] = numbers[variable] > requiredCount ? 0 : numbers[variable];
          if (numbers[variable] > 0) {
            usedVariables.add(variable);
          }
        }
        group[index] = renumberConjunction(group[index]);
      }
      groups[groupIndex] = group;
    }
    return new Goal(variableCount, goal.columnCount(), required, groups);
  }

  private Conjunction renumberConjunction(Conjunction part) {
    Atom[] atoms = part.getAtomArray().clone();
    Arrays.sort(atoms, atomOrder);
    for (Atom atom : atoms) {
      builder.addAtom(renumberAtom(atom));
    }
    int[] variables = part.getBoundedVariables();
    for (int index = 0; index < variables.length; index++) {
      builder.addDomain(getNumber(variables[index]), part.getDomains()[index]);
    }
    for (Constraint constraint : part.getOtherConstraints()) {
      builder.addConstraint(Variables.renameConstraint(constraint, renaming));
    }
    Output[] outputs = part.getOutputArray().clone();
    for (int index = 0; index < outputs.length; index++) {
      outputs[index] = Variables.renameOutput(outputs[index], renaming);
    }
    Arrays.sort(outputs, OUTPUT_ORDER);
    return builder.buildConjunction(outputs);
  }

  /** Orders by table, then by the columns in use. */
  private int compareAtoms(Atom left, Atom right) {
    int order = left.getTableIndex() - right.getTableIndex();
    for (int column = 0;
        order == 0 && column < Math.max(left.getWidth(), right.getWidth());
        column++) {
      order = Boolean.compare(isUsed(left.getVariable(column)), isUsed(right.getVariable(column)));
    }
    return order;
  }

  private Atom renumberAtom(Atom atom) {
    int width = atom.getWidth();
    while (width > 0 && !isUsed(atom.getVariable(width - 1))) {
      width--;
    }
    int[] variables = new int[width];
    for (int column = 0; column < width; column++) {
      int variable = atom.getVariable(column);
      if (isUsed(variable) && numbers[variable] == 0) {
        numbers[variable] = ++variableCount;
      }
      variables[column] = isUsed(variable) ? getNumber(variable) : Atom.UNUSED;
    }
    return new Atom(atom.getTableIndex(), variables, atom.isStoredOnly());
  }

  private boolean isUsed(int variable) {
    return variable != Atom.UNUSED && usedVariables.contains(variable);
  }

  private int getNumber(int variable) {
    return numbers[variable] - 1;
  }
}
