package org.peerquery.record;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.CallCache;
import org.peerquery.logic.Output;
import org.peerquery.logic.RowOrder;
import org.peerquery.logic.Selection;
import org.peerquery.logic.Terms;
import org.peerquery.model.Row;
import org.peerquery.model.SortKey;

/**
 * The converted cells of a plan's features in one record at a time. It evaluates a feature, and a
 * factor, when a goal first needs it. Used by one thread.
 */
final class FeatureValues {
  /** The bit of the values that have none of their own. Its signatures are never subsumed. */
  private static final long OVERFLOW_BIT = Long.MIN_VALUE;

  private static final Object[][] NO_TUPLES = {};
  private static final Object[][] EMPTY_TUPLE = {{}};

  private final List<RecordFeature> features;
  private final BitSet strictColumns;
  private final List<Selection.Filter> filters;
  private final CallCache calls = new CallCache();
  private final FactorEvaluator evaluator;
  private final Runnable workListener;
  private final boolean[] hasCells;
  private Row anchorRow = new Row(new Object[0]);

  // By feature, or null until they are needed: the tuples of its factor, and those of its cells.
  private final @Nullable Object[] @Nullable [][] slotTuples;
  private final @Nullable Object[] @Nullable [][] cellTuples;
  private final long[] signatures;

  // For each bit of the signatures, a value and its column, or several tuples and their ~feature.
  private Object[] bitValues = new Object[16];
  private int[] bitKeys = new int[bitValues.length];
  private int bitCount;

  /** By filter, the last value that it has accepted. Most records of a fetch have the same. */
  private final @Nullable Object[] acceptedValues;

  /** By filter, the last value that it has rejected. Several features of a record have the same. */
  private final @Nullable Object[] rejectedValues;

  FeatureValues(
      List<RecordFeature> features,
      BitSet strictColumns,
      List<Selection.Filter> filters,
      RecordSource records,
      Runnable workListener) {
    this.features = features;
    this.strictColumns = strictColumns;
    this.filters = filters;
    this.workListener = workListener;
    evaluator = new FactorEvaluator(records, calls, workListener);
    slotTuples = new Object[features.size()][][];
    cellTuples = new Object[features.size()][][];
    signatures = new long[features.size()];
    acceptedValues = new Object[filters.size()];
    rejectedValues = new Object[filters.size()];
    hasCells = new boolean[features.size()];
    for (int feature = 0; feature < hasCells.length; feature++) {
      hasCells[feature] = !features.get(feature).cells().isEmpty();
    }
  }

  void selectRecord(Row newAnchorRow) {
    anchorRow = newAnchorRow;
    Arrays.fill(slotTuples, null);
    Arrays.fill(cellTuples, null);
    bitCount = 0;
  }

  boolean hasCells(int feature) {
    return hasCells[feature];
  }

  /** Returns whether {@code feature} has a tuple that passes the filters. */
  boolean hasMatch(int feature) {
    return getTuples(feature).length > 0;
  }

  /** Evaluates nothing. */
  boolean isKnownEmpty(int feature) {
    @Nullable Object[][] tuples = cellTuples[feature];
    return tuples != null && tuples.length == 0;
  }

  /**
   * Returns a bit for each known cell of a feature with one tuple, and one bit for all tuples of
   * any other. Equal values of a column share their bit. Requires {@link #hasMatch} if it has
   * cells.
   */
  long getSignature(int feature) {
    return signatures[feature];
  }

  /**
   * Returns true only if a goal with {@code container} subsumes each row of one with {@code other}.
   */
  static boolean subsumes(long container, long other) {
    return (other & (~container | OVERFLOW_BIT)) == 0;
  }

  int getTupleCount(int feature) {
    return getTuples(feature).length;
  }

  /** Writes a tuple of {@code feature} to its columns of {@code row}. */
  void copyTuple(int feature, int tupleIndex, @Nullable Object[] row) {
    @Nullable Object[] tuple = getTuples(feature)[tupleIndex];
    for (int index = 0; index < tuple.length; index++) {
      row[features.get(feature).cells().get(index).column()] = tuple[index];
    }
  }

  /**
   * Returns a value that, in the order of {@code key}, follows none which {@code sortFeatures} give
   * its column. It skips the guards and filters, which take most of the time and only remove
   * values.
   */
  @Nullable Object findFirstValue(int[] sortFeatures, SortKey key) {
    Object first = null;
    for (int feature : sortFeatures) {
      workListener.run();
      RecordFeature sorted = features.get(feature);
      RecordFeature.Cell cell = sorted.cells().get(sorted.findCellIndex(key.column()));
      for (@Nullable Object[] slots : getSlotTuples(feature)) {
        @Nullable Object[] arguments = listArguments(cell, slots);
        Object value =
            arguments == null
                ? null
                : Terms.evaluateTerm(cell.conversion().term(), arguments, calls);
        if (RowOrder.compareCells(value, first, key.descending()) < 0) {
          first = value;
        }
      }
    }
    return first;
  }

  private @Nullable Object[][] getTuples(int feature) {
    @Nullable Object[][] tuples = cellTuples[feature];
    return tuples != null ? tuples : evaluateFeature(feature);
  }

  private @Nullable Object[][] evaluateFeature(int feature) {
    workListener.run();
    RecordFeature evaluated = features.get(feature);
    @Nullable Object[][] tuples;
    if (hasCells[feature]) {
      tuples = convertTuples(evaluated.cells(), getSlotTuples(feature));
      signatures[feature] = computeSignature(feature, tuples);
    } else {
      tuples = evaluator.hasMatch(evaluated.factor(), anchorRow) ? EMPTY_TUPLE : NO_TUPLES;
    }
    cellTuples[feature] = tuples;
    return tuples;
  }

  @SuppressWarnings("ReferenceEquality") // A member's factors are interned.
  private @Nullable Object[][] getSlotTuples(int feature) {
    RecordFactor factor = features.get(feature).factor();
    int first = 0;
    while (features.get(first).factor() != factor) {
      first++;
    }
    @Nullable Object[][] tuples = slotTuples[first];
    if (tuples == null) {
      tuples = evaluator.listTuples(factor, anchorRow);
      slotTuples[first] = tuples;
    }
    return tuples;
  }

  /** Returns the distinct tuples of {@code cells} that pass the filters. */
  private @Nullable Object[][] convertTuples(
      List<RecordFeature.Cell> cells, @Nullable Object[][] unconverted) {
    if (unconverted.length <= 1) {
      @Nullable Object[] tuple =
          unconverted.length == 0 ? null : convertTuple(cells, unconverted[0]);
      return tuple == null ? NO_TUPLES : new @Nullable Object[][] {tuple};
    }
    Set<Row> distinct = new LinkedHashSet<>();
    List<@Nullable Object[]> tuples = new ArrayList<>(unconverted.length);
    for (@Nullable Object[] slots : unconverted) {
      @Nullable Object[] tuple = convertTuple(cells, slots);
      if (tuple != null && distinct.add(new Row(tuple))) {
        tuples.add(tuple);
      }
    }
    return tuples.toArray(NO_TUPLES);
  }

  /** Returns null if a filter rejects the tuple. */
  private @Nullable Object @Nullable [] convertTuple(
      List<RecordFeature.Cell> cells, @Nullable Object[] slots) {
    @Nullable Object[] tuple = new Object[cells.size()];
    for (int index = 0; index < tuple.length; index++) {
      RecordFeature.Cell cell = cells.get(index);
      tuple[index] = convertSlots(cell, slots);
      if (!acceptsCell(cell.column(), tuple[index])) {
        return null;
      }
    }
    return tuple;
  }

  private @Nullable Object convertSlots(RecordFeature.Cell cell, @Nullable Object[] slots) {
    if (cell.slots().length == 1 && cell.conversion().getCopiedVariable() != Output.COMPUTED) {
      return slots[cell.slots()[0]];
    }
    @Nullable Object[] arguments = listArguments(cell, slots);
    return arguments == null ? null : Terms.evaluateOutput(cell.conversion(), arguments, calls);
  }

  /** Returns null if one is NULL. */
  private static @Nullable Object @Nullable [] listArguments(
      RecordFeature.Cell cell, @Nullable Object[] slots) {
    @Nullable Object[] arguments = new Object[cell.slots().length];
    for (int index = 0; index < arguments.length; index++) {
      arguments[index] = slots[cell.slots()[index]];
      if (arguments[index] == null) {
        return null;
      }
    }
    return arguments;
  }

  private boolean acceptsCell(int column, @Nullable Object value) {
    for (int index = 0; index < acceptedValues.length; index++) {
      Selection.Filter filter = filters.get(index);
      if (filter.column() == column && (value == null || !value.equals(acceptedValues[index]))) {
        if (Objects.equals(value, rejectedValues[index]) || !filter.domain().contains(value)) {
          rejectedValues[index] = value;
          return false;
        }
        acceptedValues[index] = value;
      }
    }
    return value != null || !strictColumns.get(column);
  }

  private long computeSignature(int feature, @Nullable Object[][] tuples) {
    if (tuples.length != 1) {
      return tuples.length == 0 ? 0 : findTuplesBit(feature, tuples);
    }
    long signature = 0;
    for (int index = 0; index < tuples[0].length; index++) {
      Object value = tuples[0][index];
      signature |=
          value == null
              ? 0
              : findValueBit(features.get(feature).cells().get(index).column(), value);
    }
    return signature;
  }

  private long findValueBit(int column, Object value) {
    for (int bit = 0; bit < bitCount; bit++) {
      if (bitKeys[bit] == column && Objects.equals(bitValues[bit], value)) {
        return 1L << bit;
      }
    }
    return addBit(column, value);
  }

  private long findTuplesBit(int feature, @Nullable Object[][] tuples) {
    for (int bit = 0; bit < bitCount; bit++) {
      if (bitKeys[bit] < 0
          && features.get(~bitKeys[bit]).hasSameColumns(features.get(feature))
          && Objects.deepEquals(bitValues[bit], tuples)) {
        return 1L << bit;
      }
    }
    return addBit(~feature, tuples);
  }

  private long addBit(int key, Object value) {
    if (bitCount == Long.SIZE - 1) {
      return OVERFLOW_BIT;
    }
    if (bitCount == bitKeys.length) {
      bitKeys = Arrays.copyOf(bitKeys, Long.SIZE);
      bitValues = Arrays.copyOf(bitValues, Long.SIZE);
    }
    bitKeys[bitCount] = key;
    bitValues[bitCount] = value;
    return 1L << bitCount++;
  }
}
