package org.peerquery.storage.operator;

import java.util.Arrays;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Goal;
import org.peerquery.logic.MergedSubquery;
import org.peerquery.logic.Selection;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.storage.lookup.IndexLayout;

/** A subquery that was checked against a layout. Used by one thread. */
public final class CompiledSubquery {
  private static final int MAX_PARTS = 512;
  private static final int MAX_SLOTS = 8192;

  private final MergedSubquery merged;
  private final IndexLayout layout;
  private final int[] partCounts;
  private final @Nullable CompiledGoal[] goals;
  private final @Nullable BitSet[] columnsByTable;
  private final @Nullable RecordTree recordTree;

  // The arguments and results of the last call of splitGoals, which most requests repeat.
  private int[] splitGoalIndexes = {};
  private int[] splitColumns = {};
  private List<GoalFamily> families = List.of();
  private final IdentityHashMap<MergedSubquery.Part, CompiledGoal> commonGoals =
      new IdentityHashMap<>(1);

  /** Throws {@code MALFORMED_MESSAGE} if {@code merged} reads anything that is not published. */
  public CompiledSubquery(MergedSubquery merged, IndexLayout layout) {
    this.merged = merged;
    this.layout = layout;
    this.partCounts = new int[merged.goals().length];
    this.goals = new CompiledGoal[partCounts.length];
    this.columnsByTable = new BitSet[layout.getTableCount()];
    for (Atom atom : merged.atoms()) {
      addAtom(atom);
    }
    for (int index = 0; index < partCounts.length; index++) {
      partCounts[index] = countParts(merged.goals()[index]);
    }
    recordTree =
        merged.locatorColumnCount() > 0 ? RecordTreePlanner.planTree(merged, layout) : null;
  }

  static void checkSubquery(boolean condition, String problem) {
    if (!condition) {
      throw new PeerQueryException(ErrorCode.MALFORMED_MESSAGE, "invalid subquery: " + problem);
    }
  }

  IndexLayout getLayout() {
    return layout;
  }

  public boolean readsTable(int tableIndex) {
    return columnsByTable[tableIndex] != null;
  }

  MergedSubquery getMergedGoals() {
    return merged;
  }

  /** Returns null unless this is a record fetch, and {@code filters} are on its locator. */
  @Nullable RecordTree findRecordTree(List<Selection.Filter> filters) {
    for (int index = 0; index < filters.size(); index++) {
      if (filters.get(index).column() >= merged.locatorColumnCount()) {
        return null;
      }
    }
    return recordTree;
  }

  /** See {@link GoalFamily#splitGoals}. */
  List<GoalFamily> splitGoals(int[] goalIndexes, int[] columns) {
    if (!Arrays.equals(goalIndexes, splitGoalIndexes) || !Arrays.equals(columns, splitColumns)) {
      families = GoalFamily.splitGoals(merged, goalIndexes, columns);
      splitGoalIndexes = goalIndexes;
      splitColumns = columns;
      commonGoals.clear();
    }
    return families;
  }

  /** Returns the goal of a family's {@code common} part. */
  CompiledGoal getCommonGoal(MergedSubquery.Part common) {
    CompiledGoal compiled = commonGoals.get(common);
    if (compiled == null) {
      compiled = new CompiledGoal(merged.extractGoal(common), layout, common.atoms().length);
      commonGoals.put(common, compiled);
    }
    return compiled;
  }

  /** Extracts the goal on first use, because only block joins need it. */
  CompiledGoal getGoal(int index) {
    CompiledGoal compiled = goals[index];
    if (compiled == null) {
      Goal goal = merged.extractGoal(index);
      checkSubquery(
          goal.variableCount() + goal.columnCount() <= MAX_SLOTS, "a goal exceeds the size limit");
      compiled = new CompiledGoal(goal, layout, partCounts[index]);
      goals[index] = compiled;
    }
    return compiled;
  }

  /**
   * Returns the columns that any atom reads from the table, so that all goals can share its rows.
   */
  public BitSet getUsedColumns(int tableIndex) {
    return Objects.requireNonNull(columnsByTable[tableIndex]);
  }

  private void addAtom(Atom atom) {
    int tableIndex = atom.getTableIndex();
    checkSubquery(
        tableIndex < columnsByTable.length && atom.getWidth() <= layout.getColumnCount(tableIndex),
        "an atom is outside the published layout");
    if (columnsByTable[tableIndex] == null) {
      columnsByTable[tableIndex] = new BitSet();
    }
    for (int column = 0; column < atom.getWidth(); column++) {
      if (atom.getVariable(column) != Atom.UNUSED) {
        getUsedColumns(tableIndex).set(column);
      }
    }
  }

  private int countParts(int[] goal) {
    long partCount = (long) merged.parts()[goal[0]].atoms().length + goal.length - 1;
    for (int index = 1; index < goal.length; index++) {
      for (int alternative : merged.groups()[goal[index]]) {
        partCount += merged.parts()[alternative].atoms().length;
      }
    }
    checkSubquery(partCount <= MAX_PARTS, "a goal exceeds the size limit");
    return (int) partCount;
  }
}
