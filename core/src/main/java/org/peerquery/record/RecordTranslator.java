package org.peerquery.record;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Output;
import org.peerquery.logic.RowOrder;
import org.peerquery.logic.Selection;
import org.peerquery.logic.Subsumption;
import org.peerquery.logic.Terms;
import org.peerquery.model.Row;
import org.peerquery.model.SortKey;

/**
 * Computes the rows of one record after another. It evaluates each feature once for a record,
 * however many goals have it. Used by one thread.
 */
final class RecordTranslator {
  /** Bounds the quadratic time of dropping a record's subsumed rows. */
  private static final int MAX_COMPARED_ROW_COUNT = 32;

  private final List<RecordFeature> features;
  private final BitSet strictColumns;
  private final List<Selection.Filter> filters;
  private final RecordSet records;
  private final Runnable workListener;
  private final Consumer<Row> rowConsumer;

  /** By feature, the tuples of its cells in the current record, or null until they are needed. */
  private final List<@Nullable List<@Nullable Object[]>> tuplesByFeature;

  private final @Nullable Object[] cells;
  private final List<Row> recordRows = new ArrayList<>();

  RecordTranslator(
      List<RecordFeature> features,
      int columnCount,
      BitSet strictColumns,
      List<Selection.Filter> filters,
      RecordSet records,
      Runnable workListener,
      Consumer<Row> rowConsumer) {
    this.features = features;
    this.strictColumns = strictColumns;
    this.filters = filters;
    this.records = records;
    this.workListener = workListener;
    this.rowConsumer = rowConsumer;
    tuplesByFeature = new ArrayList<>(Collections.nCopies(features.size(), null));
    cells = new Object[columnCount];
  }

  void translateRecord(Row anchorRow, List<int[]> goals) {
    Collections.fill(tuplesByFeature, null);
    for (int[] goal : goals) {
      if (hasTuples(goal, anchorRow)) {
        Arrays.fill(cells, null);
        combineTuples(goal, 0, anchorRow);
      }
    }
    flushRows();
  }

  /**
   * Returns the first value in the order of {@code key} that {@code sortFeatures} give its column.
   */
  @Nullable Object findFirstValue(Row anchorRow, BitSet sortFeatures, SortKey key) {
    Object first = null;
    for (int index = sortFeatures.nextSetBit(0);
        index >= 0;
        index = sortFeatures.nextSetBit(index + 1)) {
      RecordFeature feature = features.get(index);
      RecordFeature.Cell cell = Objects.requireNonNull(feature.findCell(key.column()));
      workListener.run();
      for (@Nullable Object[] slots :
          feature.factor().listTuples(anchorRow, records, workListener)) {
        Object value = convertSlots(cell, slots);
        if (RowOrder.compareCells(value, first, key.descending()) < 0
            && acceptsCell(key.column(), value)) {
          first = value;
        }
      }
    }
    return first;
  }

  private boolean hasTuples(int[] goal, Row anchorRow) {
    for (int feature : goal) {
      if (getTuples(feature, anchorRow).isEmpty()) {
        return false;
      }
    }
    return true;
  }

  private void combineTuples(int[] goal, int position, Row anchorRow) {
    if (position == goal.length) {
      addRow(new Row(cells.clone()));
      return;
    }
    List<RecordFeature.Cell> featureCells = features.get(goal[position]).cells();
    List<@Nullable Object[]> tuples = getTuples(goal[position], anchorRow);
    for (int tupleIndex = 0; tupleIndex < tuples.size(); tupleIndex++) {
      @Nullable Object[] tuple = tuples.get(tupleIndex);
      for (int index = 0; index < tuple.length; index++) {
        cells[featureCells.get(index).column()] = tuple[index];
      }
      combineTuples(goal, position + 1, anchorRow);
    }
  }

  private void addRow(Row row) {
    workListener.run();
    for (int index = 0; index < recordRows.size(); index++) {
      if (Subsumption.hasKnownCellsOf(recordRows.get(index), row)) {
        return;
      }
    }
    recordRows.removeIf(earlier -> Subsumption.hasKnownCellsOf(row, earlier));
    recordRows.add(row);
    if (recordRows.size() > MAX_COMPARED_ROW_COUNT) {
      flushRows();
    }
  }

  private void flushRows() {
    recordRows.forEach(rowConsumer);
    recordRows.clear();
  }

  private List<@Nullable Object[]> getTuples(int feature, Row anchorRow) {
    List<@Nullable Object[]> tuples = tuplesByFeature.get(feature);
    if (tuples == null) {
      workListener.run();
      tuples = convertTuples(features.get(feature), anchorRow);
      tuplesByFeature.set(feature, tuples);
    }
    return tuples;
  }

  /** Returns the distinct tuples of {@code feature} that pass the filters. */
  private List<@Nullable Object[]> convertTuples(RecordFeature feature, Row anchorRow) {
    List<@Nullable Object[]> slotTuples =
        feature.factor().listTuples(anchorRow, records, workListener);
    List<@Nullable Object[]> tuples = new ArrayList<>(slotTuples.size());
    Set<Row> distinct = slotTuples.size() > 1 ? new HashSet<>() : null;
    for (@Nullable Object[] slots : slotTuples) {
      @Nullable Object[] tuple = new Object[feature.cells().size()];
      boolean passes = true;
      for (int index = 0; index < tuple.length && passes; index++) {
        RecordFeature.Cell cell = feature.cells().get(index);
        tuple[index] = convertSlots(cell, slots);
        passes = acceptsCell(cell.column(), tuple[index]);
      }
      if (passes && (distinct == null || distinct.add(new Row(tuple)))) {
        tuples.add(tuple);
      }
    }
    return tuples;
  }

  private static @Nullable Object convertSlots(RecordFeature.Cell cell, @Nullable Object[] slots) {
    if (cell.slots().length == 1 && cell.conversion().getCopiedVariable() != Output.COMPUTED) {
      return slots[cell.slots()[0]];
    }
    @Nullable Object[] arguments = new Object[cell.slots().length];
    for (int index = 0; index < arguments.length; index++) {
      arguments[index] = slots[cell.slots()[index]];
      if (arguments[index] == null) {
        return null;
      }
    }
    return Terms.evaluateOutput(cell.conversion(), arguments);
  }

  private boolean acceptsCell(int column, @Nullable Object value) {
    for (int index = 0; index < filters.size(); index++) {
      Selection.Filter filter = filters.get(index);
      if (filter.column() == column && !filter.domain().contains(value)) {
        return false;
      }
    }
    return value != null || !strictColumns.get(column);
  }
}
