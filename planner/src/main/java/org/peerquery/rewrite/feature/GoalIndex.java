package org.peerquery.rewrite.feature;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Goals of which none contains another, indexed for the search of one that contains a new goal. As
 * a list, it is a view of their values. Used by one thread.
 *
 * <p>Whether a feature covers a given goal does not depend on the other features beside it. So each
 * feature is tested once, and every goal with a feature that failed is skipped by comparing two bit
 * sets.
 */
public final class GoalIndex<T> extends AbstractList<T> {
  /** The features that have a bit. Later ones are tested for each goal. */
  private static final int FEATURE_WORD_COUNT = 2;

  // A record has a goal's known columns, its features, and those that failed and passed against it.
  private static final int FEATURES = 1;
  private static final int FAILED = FEATURES + FEATURE_WORD_COUNT;
  private static final int PASSED = FAILED + FEATURE_WORD_COUNT;
  private static final int RECORD_LENGTH = PASSED + FEATURE_WORD_COUNT;

  private final FeatureContainment containment;
  private int size;

  // The entry after the last is the goal under test.
  private FeatureGoal[] goals = new FeatureGoal[3];
  private Object[] values = new Object[goals.length];
  private long[] records = new long[goals.length * RECORD_LENGTH];

  public GoalIndex(FeatureContainment containment) {
    this.containment = containment;
  }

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
  public FeatureGoal[] listGoals() {
    return Arrays.copyOf(goals, size);
  }

  public boolean containsGoal(FeatureGoal goal) {
    int record = size * RECORD_LENGTH;
    goals[size] = goal;
    records[record] = goal.getKnownColumns();
    for (int word = FEATURES; word < RECORD_LENGTH; word++) {
      records[record + word] = 0;
    }
    for (Feature feature : goal.getFeatures()) {
      setBit(record + PASSED, feature.getNumber());
    }
    for (int index = 0; index < size; index++) {
      if (containsEntry(index, size)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Adds the minimal form of the goal that {@link #containsGoal} has just not found. Removes each
   * goal that it contains, and passes its value to {@code removalListener}.
   */
  public void addGoal(FeatureGoal goal, T value, Consumer<T> removalListener) {
    int added = size;
    goals[added] = goal;
    values[added] = value;
    records[added * RECORD_LENGTH] = goal.getKnownColumns();
    for (Feature feature : goal.getFeatures()) {
      setBit(added * RECORD_LENGTH + FEATURES, feature.assignNumber());
      setBit(added * RECORD_LENGTH + PASSED, feature.getNumber());
    }
    int keptCount = 0;
    for (int index = 0; index <= added; index++) {
      if (index < added && containsEntry(added, index)) {
        removalListener.accept(get(index));
      } else {
        moveEntry(index, keptCount++);
      }
    }
    size = keptCount;
    if (size == goals.length) {
      goals = Arrays.copyOf(goals, 3 * size);
      values = Arrays.copyOf(values, goals.length);
      records = Arrays.copyOf(records, goals.length * RECORD_LENGTH);
    }
  }

  private void moveEntry(int from, int to) {
    if (from != to) {
      goals[to] = goals[from];
      values[to] = values[from];
      System.arraycopy(records, from * RECORD_LENGTH, records, to * RECORD_LENGTH, RECORD_LENGTH);
    }
  }

  private boolean containsEntry(int containerIndex, int index) {
    int container = containerIndex * RECORD_LENGTH;
    int record = index * RECORD_LENGTH;
    long conflicts = records[record] & ~records[container];
    for (int word = 0; word < FEATURE_WORD_COUNT; word++) {
      conflicts |= records[container + FEATURES + word] & records[record + FAILED + word];
    }
    return conflicts == 0 && testFeatures(goals[containerIndex], goals[index], record);
  }

  private boolean testFeatures(FeatureGoal container, FeatureGoal goal, int record) {
    if (container.getAnchorTable() != goal.getAnchorTable()) {
      return containment.containsGoal(container, goal);
    }
    for (Feature feature : container.getFeatures()) {
      if (!hasBit(record + PASSED, feature.getNumber())) {
        if (!containment.coversFeatures(feature, goal.getFeatures())) {
          setBit(record + FAILED, feature.getNumber());
          return false;
        }
        setBit(record + PASSED, feature.getNumber());
      }
    }
    return FeatureContainment.knowsColumns(container, goal);
  }

  private boolean hasBit(int firstWord, int number) {
    return number < FEATURE_WORD_COUNT * Long.SIZE
        && (records[firstWord + number / Long.SIZE] & 1L << number) != 0;
  }

  private void setBit(int firstWord, int number) {
    if (number != Feature.UNNUMBERED && number < FEATURE_WORD_COUNT * Long.SIZE) {
      records[firstWord + number / Long.SIZE] |= 1L << number;
    }
  }
}
