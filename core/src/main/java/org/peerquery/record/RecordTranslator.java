package org.peerquery.record;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Subsumption;
import org.peerquery.model.Row;

/**
 * Computes the rows of one record after another. Used by one thread.
 *
 * <p>The goals of a plan are not pruned, and most give a record the same cells or fewer. So the
 * translator compares the goals by the {@link FeatureValues#getSignature signatures} of their
 * values, and builds the rows of the maximal ones. It tests the features without a column only for
 * a goal that would add a cell.
 */
final class RecordTranslator {
  /** Bounds the quadratic time of dropping a record's subsumed goals and rows. */
  private static final int MAX_COMPARED_COUNT = 32;

  private record GoalRow(Row row, int goalIndex) {}

  private final List<int[]> goals;
  private final FeatureValues values;
  private final Runnable workListener;
  private final ObjIntConsumer<Row> rowConsumer;
  private final @Nullable Object[] cells;

  // The maximal goals of the current record so far.
  private int[] keptGoals = new int[4];
  private long[] keptSignatures = new long[keptGoals.length];
  private int keptCount;

  /** The rows of the current record that no other subsumes. */
  private final List<GoalRow> rows = new ArrayList<>();

  RecordTranslator(
      List<int[]> goals,
      int columnCount,
      FeatureValues values,
      Runnable workListener,
      ObjIntConsumer<Row> rowConsumer) {
    this.goals = goals;
    this.values = values;
    this.workListener = workListener;
    this.rowConsumer = rowConsumer;
    cells = new Object[columnCount];
  }

  /** Passes on the rows that some goals give the record which {@code values} has selected. */
  void translateRecord(BitSet goalIndexes) {
    for (int goal = goalIndexes.nextSetBit(0); goal >= 0; goal = goalIndexes.nextSetBit(goal + 1)) {
      offerGoal(goal);
    }
    flushGoals();
    flushRows();
  }

  private void offerGoal(int goalIndex) {
    int[] goal = goals.get(goalIndex);
    // No row can subsume those of the first goal, so its tests may as well precede its conversions.
    for (int index = 0; index < goal.length && keptCount == 0; index++) {
      int feature = goal[index];
      if (values.hasCells(feature) ? values.isKnownEmpty(feature) : !values.hasMatch(feature)) {
        return;
      }
    }
    long signature = 0;
    for (int feature : goal) {
      if (values.hasCells(feature) ? !values.hasMatch(feature) : values.isKnownEmpty(feature)) {
        return;
      }
      signature |= values.getSignature(feature);
    }
    for (int index = 0; index < keptCount; index++) {
      if (FeatureValues.subsumes(keptSignatures[index], signature)) {
        return;
      }
    }
    for (int feature : goal) {
      if (!values.hasMatch(feature)) {
        return;
      }
    }
    keepGoal(goalIndex, signature);
  }

  private void keepGoal(int goalIndex, long signature) {
    int count = 0;
    for (int index = 0; index < keptCount; index++) {
      if (!FeatureValues.subsumes(signature, keptSignatures[index])) {
        keptGoals[count] = keptGoals[index];
        keptSignatures[count++] = keptSignatures[index];
      }
    }
    if (count == keptGoals.length) {
      keptGoals = Arrays.copyOf(keptGoals, 2 * count);
      keptSignatures = Arrays.copyOf(keptSignatures, 2 * count);
    }
    keptGoals[count] = goalIndex;
    keptSignatures[count] = signature;
    keptCount = count + 1;
    if (keptCount == MAX_COMPARED_COUNT) {
      flushGoals();
    }
  }

  private void flushGoals() {
    for (int index = 0; index < keptCount; index++) {
      Arrays.fill(cells, null);
      combineTuples(keptGoals[index], 0);
    }
    keptCount = 0;
  }

  private void combineTuples(int goalIndex, int start) {
    int[] goal = goals.get(goalIndex);
    for (int position = start; position < goal.length; position++) {
      int feature = goal[position];
      int lastTuple = values.getTupleCount(feature) - 1;
      for (int tuple = 0; tuple < lastTuple; tuple++) {
        values.copyTuple(feature, tuple, cells);
        combineTuples(goalIndex, position + 1);
      }
      values.copyTuple(feature, lastTuple, cells);
    }
    addRow(new Row(cells.clone()), goalIndex);
  }

  /** Signatures do not compare the single tuples of features that have several. */
  private void addRow(Row row, int goalIndex) {
    workListener.run();
    for (int index = 0; index < rows.size(); index++) {
      if (Subsumption.hasKnownCellsOf(rows.get(index).row(), row)) {
        return;
      }
    }
    rows.removeIf(earlier -> Subsumption.hasKnownCellsOf(row, earlier.row()));
    rows.add(new GoalRow(row, goalIndex));
    if (rows.size() > MAX_COMPARED_COUNT) {
      flushRows();
    }
  }

  private void flushRows() {
    for (int index = 0; index < rows.size(); index++) {
      rowConsumer.accept(rows.get(index).row(), rows.get(index).goalIndex());
    }
    rows.clear();
  }
}
