package org.peerquery.rewrite.feature;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Goals over one {@link FeatureTable} of which none contains another. As a list, it is a view of
 * their values. Used by one thread.
 */
public final class GoalIndex<T> extends AbstractList<T> {
  // A goal's record decides most tests without the goal itself. Its signature ends the record.
  private static final int KNOWN_COLUMNS = 0;
  private static final int SIGNATURE = 1;

  private static final int INITIAL_CAPACITY = 4;

  private final FeatureTable table;
  private int recordLength = SIGNATURE + 1;
  private long[] records = new long[INITIAL_CAPACITY * recordLength];
  private int[][] goals = new int[INITIAL_CAPACITY][];
  private Object[] values = new Object[INITIAL_CAPACITY];
  private int size;

  public GoalIndex(FeatureTable table) {
    this.table = table;
  }

  public FeatureTable getTable() {
    return table;
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public T get(int index) {
    return getValue(Objects.checkIndex(index, size));
  }

  @SuppressWarnings("unchecked") // Only addGoal stores values.
  private T getValue(int index) {
    return (T) values[index];
  }

  /** Returns the goals in the order of their values. */
  public GoalList listGoals() {
    return new GoalList(table, Arrays.asList(goals).subList(0, size));
  }

  /** See {@link StepTable#prefetchArrays}. */
  public int prefetchArrays() {
    return records.length + goals.length;
  }

  public boolean containsGoal(int[] goal, GoalContainment containment) {
    reserveRecords();
    long knownColumns = table.getKnownColumns(goal);
    containment.setGoal(table, goal);
    for (int index = 0, record = 0; index < size; index++, record += recordLength) {
      if ((knownColumns & ~records[record + KNOWN_COLUMNS]) == 0
          && containment.isContainedIn(goals[index], records, record + SIGNATURE)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns {@code raw} minimized, or null if it has no row or a goal here contains it. Tests
   * containment first, because most goals are pruned.
   */
  public int @Nullable [] minimizeNewGoal(int[] raw, GoalContainment containment) {
    return containsGoal(raw, containment) ? null : containment.minimizeGoal(table, raw);
  }

  /**
   * Adds a goal that no other here contains. Removes each goal that it contains, and passes its
   * value to {@code removalListener}.
   */
  public void addGoal(
      int[] goal, T value, Consumer<T> removalListener, GoalContainment containment) {
    reserveRecords();
    int added = size;
    goals[added] = goal;
    values[added] = value;
    writeRecord(added);
    long knownColumns = records[added * recordLength + KNOWN_COLUMNS];
    size = 0;
    for (int index = 0; index <= added; index++) {
      if (index < added && (records[index * recordLength + KNOWN_COLUMNS] & ~knownColumns) == 0) {
        containment.setGoal(table, goals[index]);
        if (containment.isContainedIn(goal, records, added * recordLength + SIGNATURE)) {
          removalListener.accept(getValue(index));
          continue;
        }
      }
      moveEntry(index, size++);
    }
  }

  private void moveEntry(int from, int to) {
    if (from != to) {
      goals[to] = goals[from];
      values[to] = values[from];
      System.arraycopy(records, from * recordLength, records, to * recordLength, recordLength);
    }
  }

  /** Makes room for a further goal, and for the signatures of the table as it is now. */
  private void reserveRecords() {
    if (size == goals.length || recordLength != SIGNATURE + table.getWordCount()) {
      int capacity = size == goals.length ? 2 * size : goals.length;
      goals = Arrays.copyOf(goals, capacity);
      values = Arrays.copyOf(values, capacity);
      if (recordLength == SIGNATURE + table.getWordCount()) {
        records = Arrays.copyOf(records, capacity * recordLength);
      } else {
        recordLength = SIGNATURE + table.getWordCount();
        records = new long[capacity * recordLength];
        IntStream.range(0, size).forEach(this::writeRecord);
      }
    }
  }

  private void writeRecord(int index) {
    int record = index * recordLength;
    Arrays.fill(records, record, record + recordLength, 0);
    records[record + KNOWN_COLUMNS] = table.getKnownColumns(goals[index]);
    for (int feature : goals[index]) {
      if (SIGNATURE + feature / Long.SIZE < recordLength) {
        records[record + SIGNATURE + feature / Long.SIZE] |= 1L << feature;
      }
    }
  }
}
