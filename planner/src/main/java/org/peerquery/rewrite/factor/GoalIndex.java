package org.peerquery.rewrite.factor;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Goals of which none contains another, indexed for the search of one that contains a new goal. As
 * a list, it is a view of their values. Used by one thread at a time.
 *
 * <p>The goals at one peer are different combinations of few <i>features</i>: a column's
 * conversion, or a factor with the columns that read it. Whether a feature covers a given goal does
 * not depend on the other features beside it. So each feature is tested once, and every goal with a
 * feature that failed is skipped by comparing two bit sets.
 */
public final class GoalIndex<T> extends AbstractList<T> {
  /** With fewer goals, numbering their features costs more than it saves. */
  private static final int MIN_NUMBERED_GOAL_COUNT = 4;

  /** The features that have a bit. Later ones are tested for each goal. */
  private static final int FEATURE_WORD_COUNT = 2;

  // A record has a goal's known columns, its features, and those that failed and passed against it.
  private static final int FEATURES = 1;
  private static final int FAILED = FEATURES + FEATURE_WORD_COUNT;
  private static final int PASSED = FAILED + FEATURE_WORD_COUNT;
  private static final int RECORD_LENGTH = PASSED + FEATURE_WORD_COUNT;

  private FactoredGoal[] goals = new FactoredGoal[2];
  private Object[] values = new Object[2];
  private int size;

  // Null while the index is small. The record after the last is that of the goal under test.
  private @Nullable FeatureNumbers numbering;
  private long[] records = {};
  private int[][] featureNumbers = {};

  @Override
  public int size() {
    return size;
  }

  @Override
  @SuppressWarnings("unchecked") // Only addGoal stores values.
  public T get(int index) {
    return (T) values[Objects.checkIndex(index, size)];
  }

  /** Returns the goals in the order of their values. */
  public FactoredGoal[] listGoals() {
    return Arrays.copyOf(goals, size);
  }

  public boolean containsGoal(FactoredGoal goal, FactorContainment containment) {
    if (numbering != null) {
      Arrays.fill(records, size * RECORD_LENGTH, (size + 1) * RECORD_LENGTH, 0);
      records[size * RECORD_LENGTH] = goal.getColumns().getKnownColumns();
    }
    goals[size] = goal;
    for (int index = 0; index < size; index++) {
      if (containsEntry(index, size, containment)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Adds the minimal form of the goal that {@link #containsGoal} has just not found. Removes each
   * goal that it contains, and passes its value to {@code removalListener}.
   */
  public void addGoal(
      FactoredGoal goal, T value, Consumer<T> removalListener, FactorContainment containment) {
    int added = size;
    goals[added] = goal;
    values[added] = value;
    if (numbering != null) {
      numberFeatures(added, numbering);
    }
    int keptCount = 0;
    for (int index = 0; index <= added; index++) {
      if (index < added && containsEntry(added, index, containment)) {
        removalListener.accept(get(index));
      } else {
        moveEntry(index, keptCount++);
      }
    }
    size = keptCount;
    if (size == goals.length) {
      goals = Arrays.copyOf(goals, 2 * size);
      values = Arrays.copyOf(values, 2 * size);
    }
    if (size >= MIN_NUMBERED_GOAL_COUNT && featureNumbers.length < goals.length) {
      reserveRecords();
    }
  }

  private void moveEntry(int from, int to) {
    if (from != to) {
      goals[to] = goals[from];
      values[to] = values[from];
      if (numbering != null) {
        featureNumbers[to] = featureNumbers[from];
        System.arraycopy(records, from * RECORD_LENGTH, records, to * RECORD_LENGTH, RECORD_LENGTH);
      }
    }
  }

  private void reserveRecords() {
    records = Arrays.copyOf(records, goals.length * RECORD_LENGTH);
    featureNumbers = Arrays.copyOf(featureNumbers, goals.length);
    if (numbering == null) {
      numbering = new FeatureNumbers();
      for (int index = 0; index < size; index++) {
        numberFeatures(index, numbering);
      }
    }
  }

  private boolean containsEntry(int containerIndex, int index, FactorContainment containment) {
    if (numbering == null) {
      return containment.containsGoal(goals[containerIndex], goals[index]);
    }
    int container = containerIndex * RECORD_LENGTH;
    int record = index * RECORD_LENGTH;
    long conflicts = records[record] & ~records[container];
    for (int word = 0; word < FEATURE_WORD_COUNT; word++) {
      conflicts |= records[container + FEATURES + word] & records[record + FAILED + word];
    }
    return conflicts == 0 && testFeatures(containerIndex, index, containment);
  }

  private boolean testFeatures(int containerIndex, int index, FactorContainment containment) {
    int[] numbers = featureNumbers[containerIndex];
    int columnCount = goals[index].getColumns().getColumnCount();
    int record = index * RECORD_LENGTH;
    long coveringFactors = 0;
    for (int factor = Math.min(Long.SIZE, numbers.length - columnCount) - 1;
        factor >= 0;
        factor--) {
      coveringFactors =
          coveringFactors << 1 | getBit(record + PASSED, numbers[columnCount + factor]);
    }
    int failure = containment.findFailure(goals[containerIndex], goals[index], coveringFactors);
    if (failure >= 0) {
      setSharedBit(record + FAILED, numbers[failure]);
      for (int position = columnCount; position < failure; position++) {
        setBit(record + PASSED, numbers[position]);
      }
    }
    return failure == FactorContainment.NO_FAILURE;
  }

  /** Returns 0 for a feature that has no bit, or shares it. */
  private long getBit(int firstWord, int number) {
    return number >= 0 && number < FEATURE_WORD_COUNT * Long.SIZE
        ? records[firstWord + number / Long.SIZE] >> number & 1
        : 0;
  }

  private void setBit(int firstWord, int number) {
    if (number >= 0 && number < FEATURE_WORD_COUNT * Long.SIZE) {
      records[firstWord + number / Long.SIZE] |= 1L << number;
    }
  }

  /** A bit that two features share can only skip a test, which keeps a redundant goal. */
  private void setSharedBit(int firstWord, int number) {
    setBit(firstWord, number < 0 ? ~number : number);
  }

  private void numberFeatures(int index, FeatureNumbers numbering) {
    featureNumbers[index] = numbering.numberFeatures(goals[index]);
    records[index * RECORD_LENGTH] = goals[index].getColumns().getKnownColumns();
    for (int number : featureNumbers[index]) {
      setSharedBit(index * RECORD_LENGTH + FEATURES, number);
    }
  }
}
