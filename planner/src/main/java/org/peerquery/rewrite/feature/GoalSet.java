package org.peerquery.rewrite.feature;

import java.util.Arrays;

/**
 * Goals as arrays of feature numbers, each with a label. It omits a goal if one of the first has
 * each of its features that has a column, and no further one that removes rows. That reads no
 * factor, and finds most goals that differ only in unselected columns. Used by one thread.
 */
final class GoalSet {
  /** A comparison with further goals would cost more than evaluating those that it omits. */
  private static final int MAX_COMPARED_GOAL_COUNT = 32;

  private int[][] goals = new int[8][];
  private int[] labels = new int[goals.length];
  private int size;

  // Bit sets of the features below 63. The others share the sign bit, and are not compared.
  private final long[] signatures = new long[MAX_COMPARED_GOAL_COUNT];
  private int signatureCount;
  private long cellFeatures = Long.MIN_VALUE;
  private long restrictingFeatures;

  /** Must precede each goal with {@code feature}. */
  void describeFeature(int feature, boolean hasColumn, boolean canRemoveRows) {
    cellFeatures |= hasColumn ? getBit(feature) : 0;
    restrictingFeatures |= canRemoveRows ? getBit(feature) : 0;
  }

  /** Adds the distinct ones among the first {@code length} of {@code features}, or omits them. */
  void offerGoal(int[] features, int length, int label) {
    long signature = 0;
    for (int index = 0; index < length; index++) {
      signature |= getBit(features[index]);
    }
    long cells = signature & cellFeatures;
    long absentRestrictions = ~signature & restrictingFeatures;
    for (int index = 0; index < signatureCount; index++) {
      if (((cells & ~signatures[index]) | (signatures[index] & absentRestrictions)) == 0) {
        return;
      }
    }
    if (signature >= 0 && signatureCount < signatures.length) {
      signatures[signatureCount++] = signature;
    }
    appendGoal(
        Long.bitCount(signature) == length
            ? Arrays.copyOf(features, length)
            : copyDistinct(features, length),
        label);
  }

  /** Adds {@code goal} without comparing it, now or later. */
  void appendGoal(int[] goal, int label) {
    if (size == goals.length) {
      goals = Arrays.copyOf(goals, 4 * size);
      labels = Arrays.copyOf(labels, 4 * size);
    }
    goals[size] = goal;
    labels[size++] = label;
  }

  private static long getBit(int feature) {
    return 1L << Math.min(feature, Long.SIZE - 1);
  }

  private static int[] copyDistinct(int[] features, int length) {
    int[] goal = new int[length];
    int count = 0;
    for (int index = 0; index < length; index++) {
      int position = 0;
      while (position < count && goal[position] != features[index]) {
        position++;
      }
      goal[position] = features[index];
      count = Math.max(count, position + 1);
    }
    return count == length ? goal : Arrays.copyOf(goal, count);
  }

  int getSize() {
    return size;
  }

  /** Returns an array that the caller must not modify. */
  int[] getGoal(int index) {
    return goals[index];
  }

  int getLabel(int index) {
    return labels[index];
  }
}
