package org.peerquery.rewrite.factor;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Goals of which none contains another, indexed for the search of one that contains a new goal.
 * Used by one thread.
 *
 * <p>The goals at one peer are different combinations of few <i>features</i>: a column's
 * conversion, or a factor with the columns that read it. Whether a feature covers a given goal does
 * not depend on the other features beside it. So after one failed test, every goal with the feature
 * that failed is skipped by comparing two bit sets.
 */
public final class GoalIndex<T> {
  private static final long[] NO_FEATURES = new long[0];

  /** A goal with the numbers of its features, and the features known not to cover it. */
  private static final class Entry {
    final FactoredGoal goal;

    final int[] featureNumbers;
    final long[] features;
    long[] failedFeatures;

    Entry(FactoredGoal goal, int[] featureNumbers, long[] features, long[] failedFeatures) {
      this.goal = goal;

      this.featureNumbers = featureNumbers;
      this.features = features;
      this.failedFeatures = failedFeatures;
    }
  }

  private final FactorContainment containment;
  private final ArrayList<Entry> entries = new ArrayList<>(2);
  private final List<T> values = new ArrayList<>(2);
  private final MemoTable<Integer> featureNumbers = new MemoTable<>();
  private int featureCount;

  /** The features that failed for the goal of the last {@link #containsGoal}. */
  private long[] failedFeatures = NO_FEATURES;

  public GoalIndex(FactorContainment containment) {
    this.containment = containment;
  }

  public List<FactoredGoal> listGoals() {
    return entries.stream().map(entry -> entry.goal).toList();
  }

  /** Returns the values in the order of {@link #listGoals}, in a list not to be modified. */
  public List<T> getValues() {
    return values;
  }

  public boolean containsGoal(FactoredGoal goal) {
    Arrays.fill(failedFeatures, 0);
    for (int index = 0; index < entries.size(); index++) {
      Entry entry = entries.get(index);
      if (canContain(entry, goal, failedFeatures)) {
        int failure = containment.findFailure(entry.goal, goal);
        if (failure == FactorContainment.NO_FAILURE) {
          return true;
        }
        failedFeatures = addFailure(failedFeatures, entry, failure);
      }
    }
    return false;
  }

  /**
   * Adds the minimal form of the goal that {@link #containsGoal} has just not found. Removes each
   * goal that it contains, and passes its value to {@code removalListener}.
   */
  public void addGoal(FactoredGoal goal, T value, Consumer<T> removalListener) {
    int[] numbers = numberFeatures(goal);
    long[] features = new long[Math.ceilDiv(featureCount, Long.SIZE)];
    for (int number : numbers) {
      features[number / Long.SIZE] |= 1L << number;
    }
    Entry added = new Entry(goal, numbers, features, failedFeatures.clone());
    for (int index = entries.size() - 1; index >= 0; index--) {
      Entry entry = entries.get(index);
      if (canContain(added, entry.goal, entry.failedFeatures)) {
        int failure = containment.findFailure(goal, entry.goal);
        if (failure == FactorContainment.NO_FAILURE) {
          entries.remove(index);
          removalListener.accept(values.remove(index));
        } else {
          entry.failedFeatures = addFailure(entry.failedFeatures, added, failure);
        }
      }
    }
    entries.add(added);
    values.add(value);
  }

  private static boolean canContain(Entry container, FactoredGoal goal, long[] failed) {
    long conflicts = goal.getKnownColumns() & ~container.goal.getKnownColumns();
    for (int word = Math.min(failed.length, container.features.length) - 1; word >= 0; word--) {
      conflicts |= container.features[word] & failed[word];
    }
    return conflicts == 0;
  }

  private static long[] addFailure(long[] failed, Entry container, int failure) {
    if (failure == FactorContainment.OTHER_FAILURE) {
      return failed;
    }
    int number = container.featureNumbers[failure];
    long[] result =
        number / Long.SIZE < failed.length ? failed : Arrays.copyOf(failed, number / Long.SIZE + 1);
    result[number / Long.SIZE] |= 1L << number;
    return result;
  }

  /**
   * Numbers the columns' features, then the factors'. Features are told apart by a 64-bit hash; a
   * collision could only skip a test, which keeps a redundant goal.
   */
  private int[] numberFeatures(FactoredGoal goal) {
    int columnCount = goal.getColumnCount();
    Factor[] factors = goal.getFactors();
    long[] hashes = new long[columnCount + factors.length];
    for (int index = 0; index < factors.length; index++) {
      hashes[columnCount + index] = ~factors[index].getId();
    }
    for (int column = 0; column < columnCount; column++) {
      Conversion conversion = goal.getConversion(column);
      hashes[column] =
          (long) (column + 1) << Integer.SIZE | (conversion == null ? 0 : conversion.getId() + 1L);
      for (int index = 0; conversion != null && index < conversion.getArity(); index++) {
        int cell = goal.getCell(column, index);
        int position = columnCount + FactoredGoal.getFactorIndex(cell);
        hashes[position] =
            mixHash(
                mixHash(hashes[position], hashes[column]),
                FactoredGoal.packCell(index, FactoredGoal.getSlot(cell)));
      }
    }
    int[] numbers = new int[hashes.length];
    for (int index = 0; index < hashes.length; index++) {
      Integer known = featureNumbers.get(hashes[index]);
      numbers[index] = known != null ? known : featureNumbers.put(hashes[index], featureCount++);
    }
    return numbers;
  }

  private static long mixHash(long hash, long value) {
    return Long.rotateLeft(hash * 0x9E3779B97F4A7C15L, Integer.SIZE - 1) + value;
  }
}
