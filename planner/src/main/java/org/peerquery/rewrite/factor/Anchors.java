package org.peerquery.rewrite.factor;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Goal;
import org.peerquery.logic.Output;
import org.peerquery.model.Layout;
import org.peerquery.rewrite.term.ConjunctionBuilder;
import org.peerquery.rewrite.term.Goals;
import org.peerquery.rewrite.term.Outputs;
import org.peerquery.rewrite.term.Variables;

/**
 * Operations on anchored goals. Column 0 of such a goal holds a variable that stands for the row of
 * one required atom, its anchor, in the position after that table's last column. Unfolding,
 * minimization and containment preserve outputs, so they keep track of the anchor unaided. A goal
 * without an output in column 0 has no anchor.
 */
public final class Anchors {
  static final int ANCHOR_COLUMN = 0;

  /** The table index of a goal without an anchor. */
  public static final int NO_TABLE = -1;

  private Anchors() {}

  public static @Nullable Atom findAnchor(Goal goal) {
    Output row = Outputs.findOutput(goal.required().getOutputArray(), ANCHOR_COLUMN);
    for (Atom atom : goal.required().getAtomArray()) {
      if (row != null && atom.getWidth() > 0 && getRowVariable(atom) == row.getCopiedVariable()) {
        return atom;
      }
    }
    return null;
  }

  static int getRowVariable(Atom anchor) {
    return anchor.getVariable(anchor.getWidth() - 1);
  }

  /** Makes the required atom at {@code atomIndex} the anchor of a goal that has none. */
  static Goal markAnchor(Goal goal, int atomIndex, Layout layout) {
    Atom[] atoms = goal.required().getAtomArray().clone();
    Atom atom = atoms[atomIndex];
    int[] variables = new int[layout.tables().get(atom.getTableIndex()).columns().size() + 1];
    Arrays.setAll(variables, atom::getVariable);
    variables[variables.length - 1] = goal.variableCount();
    atoms[atomIndex] = new Atom(atom.getTableIndex(), variables, atom.isStoredOnly());
    Output[] outputs =
        Outputs.appendOutput(
            goal.required().getOutputArray(),
            new Output(ANCHOR_COLUMN, Variables.getVariable(goal.variableCount())));
    return new Goal(
        goal.variableCount() + 1,
        goal.columnCount(),
        Goals.replaceAtoms(goal.required(), atoms).withOutputs(outputs),
        goal.getGroupArrays());
  }

  /** Returns the goal that has the anchor of {@code goal} and nothing else. */
  public static Goal retainAnchor(Goal goal) {
    Atom anchor = Objects.requireNonNull(findAnchor(goal));
    Atom bare =
        Variables.renameAtom(
            anchor, variable -> variable == getRowVariable(anchor) ? 0 : Atom.UNUSED);
    Output row = new Output(ANCHOR_COLUMN, Variables.getVariable(0));
    return new Goal(1, 1, new Conjunction(List.of(bare), List.of(), List.of(row)), List.of());
  }

  /**
   * Returns the goal that requires each alternative of {@code goal}, and outputs only its anchor.
   */
  static Goal requireAllParts(Goal goal) {
    ConjunctionBuilder builder = new ConjunctionBuilder();
    Goals.listParts(goal).forEach(part -> builder.addBody(part, IntUnaryOperator.identity()));
    Output row =
        Objects.requireNonNull(Outputs.findOutput(goal.required().getOutputArray(), ANCHOR_COLUMN));
    return new Goal(
        goal.variableCount(), 1, builder.buildConjunction(new Output[] {row}), List.of());
  }

  /**
   * Outputs {@code count} positions of the anchor after its row, which the rule for it must fill.
   */
  public static Goal appendAnchorColumns(Goal goal, int count) {
    Atom anchor = Objects.requireNonNull(findAnchor(goal));
    int[] variables = new int[anchor.getWidth() + count];
    Arrays.setAll(variables, anchor::getVariable);
    List<Output> outputs = new ArrayList<>(goal.required().outputs());
    for (int index = 0; index < count; index++) {
      variables[anchor.getWidth() + index] = goal.variableCount() + index;
      outputs.add(
          new Output(
              goal.columnCount() + index, Variables.getVariable(goal.variableCount() + index)));
    }
    List<Atom> atoms = new ArrayList<>(goal.required().atoms());
    atoms.set(
        atoms.indexOf(anchor), new Atom(anchor.getTableIndex(), variables, anchor.isStoredOnly()));
    return new Goal(
        goal.variableCount() + count,
        goal.columnCount() + count,
        new Conjunction(atoms, goal.required().constraints(), outputs),
        goal.getGroupArrays());
  }

  /** Joins goals on their anchors. The columns after column 0 follow each other in list order. */
  public static Goal joinGoals(List<Goal> goals) {
    if (goals.size() == 1) {
      return goals.getFirst();
    }
    int rootCount = 0;
    for (Goal goal : goals) {
      rootCount += goal.variableCount();
    }
    int[] roots = new int[rootCount];
    Arrays.setAll(roots, variable -> variable);
    Atom anchor = mergeAnchors(goals, roots);
    ConjunctionBuilder required = new ConjunctionBuilder();
    ConjunctionBuilder builder = new ConjunctionBuilder();
    List<Output> outputs = new ArrayList<>();
    List<List<Conjunction>> groups = new ArrayList<>();
    required.addAtom(anchor);
    outputs.add(new Output(ANCHOR_COLUMN, Variables.getVariable(getRowVariable(anchor))));
    int variableCount = 0;
    int slotCount = 0;
    for (Goal goal : goals) {
      int firstVariable = variableCount;
      int firstSlot = slotCount;
      IntUnaryOperator renaming = variable -> roots[firstVariable + variable];
      List<Atom> atoms = new ArrayList<>(goal.required().atoms());
      atoms.remove(findAnchor(goal));
      required.addBody(Goals.replaceAtoms(goal.required(), atoms.toArray(Atom[]::new)), renaming);
      Collections.addAll(outputs, renameSlots(goal.required(), renaming, firstSlot));
      for (Conjunction[] group : goal.getGroupArrays()) {
        groups.add(new ArrayList<>());
        for (Conjunction alternative : group) {
          builder.addBody(alternative, renaming);
          groups
              .getLast()
              .add(builder.buildConjunction(renameSlots(alternative, renaming, firstSlot)));
        }
      }
      variableCount += goal.variableCount();
      slotCount += goal.columnCount() - 1;
    }
    return new Goal(
        variableCount,
        slotCount + 1,
        required.buildConjunction(outputs.toArray(Output[]::new)),
        groups);
  }

  /** Maps in {@code roots} the variables that share an anchor column to one of them. */
  private static Atom mergeAnchors(List<Goal> goals, int[] roots) {
    Atom first = Objects.requireNonNull(findAnchor(goals.getFirst()));
    int[] columns = new int[first.getWidth()];
    Arrays.fill(columns, Atom.UNUSED);
    boolean storedOnly = false;
    int firstVariable = 0;
    for (Goal goal : goals) {
      Atom anchor = Objects.requireNonNull(findAnchor(goal));
      storedOnly |= anchor.isStoredOnly();
      for (int column = 0; column < columns.length; column++) {
        if (anchor.getVariable(column) != Atom.UNUSED) {
          int variable = firstVariable + anchor.getVariable(column);
          if (columns[column] == Atom.UNUSED) {
            columns[column] = variable;
          } else {
            int replaced = roots[variable];
            int root = roots[columns[column]];
            Arrays.setAll(roots, each -> roots[each] == replaced ? root : roots[each]);
          }
        }
      }
      firstVariable += goal.variableCount();
    }
    return Variables.renameAtom(
        new Atom(first.getTableIndex(), columns, storedOnly), variable -> roots[variable]);
  }

  private static Output[] renameSlots(Conjunction part, IntUnaryOperator renaming, int firstSlot) {
    List<Output> outputs = new ArrayList<>();
    for (Output output : part.getOutputArray()) {
      if (output.column() != ANCHOR_COLUMN) {
        outputs.add(
            Outputs.moveOutput(
                Variables.renameOutput(output, renaming), firstSlot + output.column()));
      }
    }
    return outputs.toArray(ConjunctionBuilder.NO_OUTPUTS);
  }
}
