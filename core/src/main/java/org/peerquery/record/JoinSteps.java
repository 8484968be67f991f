package org.peerquery.record;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Output;
import org.peerquery.logic.Terms;
import org.peerquery.model.Row;

/** The atoms of one conjunction in join order, which it matches by backtracking. Immutable. */
final class JoinSteps {
  private static final class Step {
    final int tableIndex;

    /** The columns whose variables this step binds, and those variables. */
    final int[] boundColumns;

    final int[] boundVariables;

    /** The columns whose variables are bound already. The first finds the rows. */
    final int[] joinedColumns;

    final int[] joinedVariables;
    final Constraint[] constraints;

    Step(Atom atom, BitSet bound, List<Constraint> untested) {
      tableIndex = atom.getTableIndex();
      BitSet earlier = (BitSet) bound.clone();
      List<Integer> binding = new ArrayList<>();
      List<Integer> joined = new ArrayList<>();
      for (int column = 0; column < atom.getWidth(); column++) {
        int variable = atom.getVariable(column);
        if (variable != Atom.UNUSED && bound.get(variable)) {
          joined.add(earlier.get(variable) ? 0 : joined.size(), column);
        } else if (variable != Atom.UNUSED) {
          binding.add(column);
          bound.set(variable);
        }
      }
      boundColumns = binding.stream().mapToInt(Integer::intValue).toArray();
      boundVariables = binding.stream().mapToInt(atom::getVariable).toArray();
      joinedColumns = joined.stream().mapToInt(Integer::intValue).toArray();
      joinedVariables = joined.stream().mapToInt(atom::getVariable).toArray();
      constraints = removeTestable(untested, bound);
    }

    boolean matchRow(Row row, @Nullable Object[] bindings) {
      for (int index = 0; index < boundColumns.length; index++) {
        bindings[boundVariables[index]] = row.get(boundColumns[index]);
      }
      for (int index = 0; index < joinedColumns.length; index++) {
        Object cell = row.get(joinedColumns[index]);
        if (cell == null || !cell.equals(bindings[joinedVariables[index]])) {
          return false;
        }
      }
      return testConstraints(constraints, bindings);
    }
  }

  private final Constraint[] firstConstraints;
  private final Step[] steps;
  private final Output[] outputs;

  /**
   * @param atoms each but an anchor shares a variable with an earlier one or with {@code bound}
   * @param bound the variables that have their values already; it gains those of {@code atoms}
   */
  JoinSteps(List<Atom> atoms, List<Constraint> constraints, List<Output> outputs, BitSet bound) {
    List<Constraint> untested = new ArrayList<>(constraints);
    firstConstraints = removeTestable(untested, bound);
    steps = new Step[atoms.size()];
    for (int index = 0; index < steps.length; index++) {
      steps[index] = new Step(atoms.get(index), bound, untested);
    }
    if (!untested.isEmpty()) {
      throw new IllegalArgumentException("no atom binds the variables of " + untested);
    }
    this.outputs = outputs.toArray(new Output[0]);
  }

  /**
   * Calls {@code visitor} with {@code bindings} set for each match, until it returns false.
   *
   * @param anchor the row of the first atom, or null if that is joined like the others
   */
  void visitMatches(
      @Nullable Row anchor,
      RecordSet records,
      @Nullable Object[] bindings,
      Runnable workListener,
      BooleanSupplier visitor) {
    if (testConstraints(firstConstraints, bindings)
        && (anchor == null || steps[0].matchRow(anchor, bindings))) {
      joinStep(anchor == null ? 0 : 1, records, bindings, workListener, visitor);
    }
  }

  /** Slot i is column i + 1. */
  void writeSlots(@Nullable Object[] bindings, @Nullable Object[] slots) {
    for (Output output : outputs) {
      slots[output.column() - 1] = Terms.evaluateOutput(output, bindings);
    }
  }

  private boolean joinStep(
      int stepIndex,
      RecordSet records,
      @Nullable Object[] bindings,
      Runnable workListener,
      BooleanSupplier visitor) {
    if (stepIndex == steps.length) {
      return visitor.getAsBoolean();
    }
    Step step = steps[stepIndex];
    Object key = bindings[step.joinedVariables[0]];
    List<Row> rows =
        key == null
            ? List.of()
            : records.findCandidateRows(step.tableIndex, step.joinedColumns[0], key);
    for (int index = 0; index < rows.size(); index++) {
      Row row = rows.get(index);
      if (Objects.equals(key, row.get(step.joinedColumns[0]))) {
        workListener.run();
        if (step.matchRow(row, bindings)
            && !joinStep(stepIndex + 1, records, bindings, workListener, visitor)) {
          return false;
        }
      }
    }
    return true;
  }

  private static Constraint[] removeTestable(List<Constraint> untested, BitSet bound) {
    List<Constraint> testable = new ArrayList<>();
    untested.removeIf(
        constraint -> {
          BitSet unbound = new BitSet();
          Terms.visitVariables(constraint, unbound::set);
          unbound.andNot(bound);
          return unbound.isEmpty() && testable.add(constraint);
        });
    return testable.toArray(new Constraint[0]);
  }

  private static boolean testConstraints(Constraint[] constraints, @Nullable Object[] bindings) {
    for (Constraint constraint : constraints) {
      if (!Terms.testConstraint(constraint, bindings)) {
        return false;
      }
    }
    return true;
  }
}
