package org.peerquery.record;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Goal;
import org.peerquery.logic.Output;
import org.peerquery.model.Row;

/**
 * A factor over stored rows, compiled to run on one record: it yields the tuples of its slots for
 * one anchor row. All queries that have the factor share it. Immutable.
 */
public final class RecordFactor {
  /** The stored column that a slot copies in each match, and the path to its row. */
  record SlotSource(int atomIndex, JoinPath path, int column) {}

  private final RecordSchema schema;
  private final JoinPath anchor;
  private final BitSet shape;
  private final int variableCount;
  private final @Nullable SlotSource[] slotSources;
  private final JoinSteps required;
  private final List<List<JoinSteps>> groups;

  private RecordFactor(Goal goal, AtomTree tree, JoinSteps required, List<List<JoinSteps>> groups) {
    schema = tree.getSchema();
    anchor = tree.getAnchorPath();
    shape = tree.getShape();
    variableCount = goal.variableCount();
    this.required = required;
    this.groups = groups;
    slotSources = new SlotSource[goal.columnCount() - 1];
    for (Output output : listSlotOutputs(goal.required())) {
      slotSources[output.column() - 1] = tree.findSource(output.getCopiedVariable());
    }
  }

  /**
   * Returns null unless equijoins connect each atom of {@code goal} to {@code anchor}.
   *
   * @param goal its column 0 is the variable in the last position of {@code anchor}, which stands
   *     for that row, and the slots follow
   */
  public static @Nullable RecordFactor compileFactor(Goal goal, Atom anchor, RecordSchema schema) {
    AtomTree tree = AtomTree.buildTree(goal.required(), anchor, schema);
    if (tree == null) {
      return null;
    }
    BitSet bound = new BitSet();
    JoinSteps required = createSteps(tree.listAtoms(), goal.required(), bound);
    List<List<JoinSteps>> groups = new ArrayList<>();
    for (Conjunction[] group : goal.getGroupArrays()) {
      groups.add(new ArrayList<>());
      for (Conjunction alternative : group) {
        List<Atom> atoms = tree.attachAlternative(alternative);
        if (atoms == null) {
          return null;
        }
        groups.getLast().add(createSteps(atoms, alternative, (BitSet) bound.clone()));
      }
    }
    return new RecordFactor(goal, tree, required, groups);
  }

  private static JoinSteps createSteps(List<Atom> atoms, Conjunction part, BitSet bound) {
    return new JoinSteps(atoms, part.constraints(), listSlotOutputs(part), bound);
  }

  private static List<Output> listSlotOutputs(Conjunction part) {
    return part.outputs().stream().filter(output -> output.column() > 0).toList();
  }

  public RecordSchema getSchema() {
    return schema;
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

  /** Returns the slots of each match. A tuple can occur several times. */
  List<@Nullable Object[]> listTuples(Row anchorRow, RecordSet records, Runnable workListener) {
    List<@Nullable Object[]> tuples = new ArrayList<>(1);
    @Nullable Object[] bindings = new Object[variableCount];
    required.visitMatches(
        anchorRow,
        records,
        bindings,
        workListener,
        () -> {
          @Nullable Object[] slots = new Object[slotSources.length];
          required.writeSlots(bindings, slots);
          extendTuple(slots, 0, records, bindings, workListener, tuples);
          return slots.length > 0;
        });
    return tuples;
  }

  private void extendTuple(
      @Nullable Object[] slots,
      int groupIndex,
      RecordSet records,
      @Nullable Object[] bindings,
      Runnable workListener,
      List<@Nullable Object[]> tuples) {
    if (groupIndex == groups.size()) {
      tuples.add(slots);
      return;
    }
    int previousCount = tuples.size();
    for (JoinSteps alternative : groups.get(groupIndex)) {
      alternative.visitMatches(
          null,
          records,
          bindings,
          workListener,
          () -> {
            workListener.run();
            @Nullable Object[] extended = slots.clone();
            alternative.writeSlots(bindings, extended);
            extendTuple(extended, groupIndex + 1, records, bindings, workListener, tuples);
            return true;
          });
    }
    if (tuples.size() == previousCount) {
      extendTuple(slots, groupIndex + 1, records, bindings, workListener, tuples);
    }
  }
}
