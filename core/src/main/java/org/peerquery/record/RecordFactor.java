package org.peerquery.record;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Goal;
import org.peerquery.logic.Output;
import org.peerquery.logic.OutputSources;
import org.peerquery.logic.Term;

/**
 * A factor over stored rows, compiled to run on one record: it yields the tuples of its slots for
 * one anchor row. All queries that have the factor share it. Immutable.
 */
public final class RecordFactor {
  /** The stored column that a slot copies in each match, and the path to its row. */
  record SlotSource(int atomIndex, JoinPath path, int column) {}

  private static final Constraint CONTRADICTION =
      new Constraint.Member(new Term.Constant(0L), Domain.ofPoints(List.of()));

  private final boolean isEmpty;
  private final JoinPath anchor;
  private final BitSet shape;
  private final int variableCount;
  private final boolean canRemoveRows;
  private final @Nullable SlotSource[] slotSources;
  private final List<@Nullable List<SlotSource>> possibleSources = new ArrayList<>();
  private final int slotCount;
  private final int[] code;
  private final Object[] operands;

  /** One for each part that {@link #code} omits. */
  private final List<JoinPrecondition> preconditions;

  private RecordFactor(
      Goal goal,
      boolean canRemoveRows,
      AtomTree tree,
      FactorCode compiled,
      List<JoinPrecondition> preconditions) {
    isEmpty = goal.required().constraints().contains(CONTRADICTION);
    this.preconditions = List.copyOf(preconditions);
    this.canRemoveRows = canRemoveRows;
    code = compiled.finishCode();
    operands = compiled.listOperands();
    anchor = tree.getAnchorPath();
    shape = tree.getShape();
    variableCount = goal.variableCount();
    slotCount = goal.columnCount() - 1;
    slotSources = new SlotSource[slotCount];
    for (Output output : goal.required().outputs()) {
      if (output.column() > 0) {
        slotSources[output.column() - 1] = tree.findSource(output.getCopiedVariable());
      }
    }
    for (int slot = 0; slot < slotCount; slot++) {
      possibleSources.add(tree.listSources(slot + 1));
    }
  }

  /**
   * Returns null unless equijoins connect each atom of {@code goal} to {@code anchor}, or the
   * atom's part has a {@link JoinPrecondition}. Such a part is omitted.
   *
   * @param goal its column 0 is the variable in the last position of {@code anchor}, which stands
   *     for that row, and the slots follow
   * @param canRemoveRows false only if each anchor row has a match
   */
  public static @Nullable RecordFactor compileFactor(
      Goal goal, Atom anchor, boolean canRemoveRows, RecordSchema schema) {
    AtomTree tree = AtomTree.buildTree(goal.required(), anchor, schema);
    if (tree == null) {
      return compileEmptyFactor(goal, anchor, schema);
    }
    List<JoinPrecondition> preconditions = new ArrayList<>(0);
    FactorCode compiled = new FactorCode(goal.required(), tree.listAtoms());
    for (Conjunction[] group : goal.getGroupArrays()) {
      List<Conjunction> alternatives = new ArrayList<>();
      List<List<Atom>> atomLists = new ArrayList<>();
      for (Conjunction alternative : group) {
        List<Atom> atoms = tree.attachAlternative(alternative);
        if (atoms != null) {
          alternatives.add(alternative);
          atomLists.add(atoms);
          continue;
        }
        JoinPrecondition precondition =
            JoinPrecondition.findPrecondition(alternative, goal.required(), goal.variableCount());
        if (precondition == null) {
          return null;
        }
        preconditions.add(precondition);
      }
      compiled.addGroup(alternatives.toArray(Conjunction[]::new), atomLists);
    }
    return new RecordFactor(goal, canRemoveRows, tree, compiled, preconditions);
  }

  /** Returns null unless the required part of {@code goal} has a precondition. */
  private static @Nullable RecordFactor compileEmptyFactor(
      Goal goal, Atom anchor, RecordSchema schema) {
    JoinPrecondition precondition =
        JoinPrecondition.findPrecondition(goal.required(), goal.required(), goal.variableCount());
    Conjunction empty = new Conjunction(List.of(anchor), List.of(CONTRADICTION), List.of());
    AtomTree tree = AtomTree.buildTree(empty, anchor, schema);
    return precondition == null || tree == null
        ? null
        : new RecordFactor(
            new Goal(goal.variableCount(), goal.columnCount(), empty, List.of()),
            /* canRemoveRows= */ true,
            tree,
            new FactorCode(empty, tree.listAtoms()),
            List.of(precondition));
  }

  /** Returns whether {@code test} shows that the parts which this factor omits have no match. */
  boolean isExact(OutputSources.SourceTest test) {
    for (int index = 0; index < preconditions.size(); index++) {
      JoinPrecondition each = preconditions.get(index);
      if (!test.excludesDomain(each.tableIndex(), each.column(), each.domain())) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether the required part is omitted, so that no anchor row has a match. */
  boolean isEmpty() {
    return isEmpty;
  }

  public boolean canRemoveRows() {
    return canRemoveRows;
  }

  JoinPath getAnchor() {
    return anchor;
  }

  /** Returns the paths and columns that a record must have, in a set not to be modified. */
  BitSet getShape() {
    return shape;
  }

  @Nullable SlotSource findSlotSource(int slot) {
    return slotSources[slot];
  }

  /**
   * Lists the stored columns that any part can copy to {@code slot}, or null if one computes it.
   */
  @Nullable List<SlotSource> listSlotSources(int slot) {
    return possibleSources.get(slot);
  }

  int getSlotCount() {
    return slotCount;
  }

  int getVariableCount() {
    return variableCount;
  }

  /** Returns the instructions of {@link FactorCode}, in an array not to be modified. */
  int[] getCode() {
    return code;
  }

  Object[] getOperands() {
    return operands;
  }
}
