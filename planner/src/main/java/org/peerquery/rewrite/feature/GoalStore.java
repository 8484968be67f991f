package org.peerquery.rewrite.feature;

import java.util.Arrays;
import java.util.BitSet;
import org.peerquery.rewrite.factor.FactorTable;
import org.peerquery.rewrite.factor.FactoredGoal;

/**
 * Goals of one search without their tables, as a cached plan keeps them: four bytes for each
 * feature, and no pointers. A goal is named by its position. Immutable once finished.
 */
public final class GoalStore {
  /** A feature is one word if its ids fit. Otherwise it is the inverted factor id and another. */
  private static final int PROJECTION_BITS = 14;

  private static final int FACTOR_BITS = Integer.SIZE - 1 - PROJECTION_BITS;
  private static final int PROJECTION_BYTES = 160;

  /** Each goal is its count of further words, and those. */
  private int[] words;

  private int length;
  private Projection[] projections = {};

  public GoalStore(int capacity) {
    words = new int[capacity];
  }

  /** Returns the position of {@code goal}. */
  public int addGoal(FeatureTable table, int[] goal) {
    reserveWords(1 + 2 * goal.length);
    int position = length++;
    for (int feature : goal) {
      int factorId = table.getFactorId(feature);
      int projectionId = table.getProjectionId(feature);
      if (factorId >> FACTOR_BITS == 0 && projectionId >> PROJECTION_BITS == 0) {
        words[length++] = factorId << PROJECTION_BITS | projectionId;
      } else {
        words[length++] = ~factorId;
        words[length++] = projectionId;
      }
    }
    words[position] = length - position - 1;
    return position;
  }

  /** Adds a goal of {@code other}, whose projections must have the same ids as those here. */
  public int copyGoal(GoalStore other, int position) {
    int wordCount = other.countWords(position);
    reserveWords(wordCount);
    System.arraycopy(other.words, position, words, length, wordCount);
    length += wordCount;
    return length - wordCount;
  }

  /** Returns the capacity that a goal takes. */
  public int countWords(int position) {
    return 1 + words[position];
  }

  private void reserveWords(int count) {
    if (length + count > words.length) {
      words = Arrays.copyOf(words, 2 * (length + count));
    }
  }

  /** Ends the additions, whose projections are those of {@code table}. */
  public void finishStore(ProjectionTable table) {
    projections = table.listProjections();
  }

  /** Gives the projections the same ids in {@code emptyTable}. */
  public void exportProjections(ProjectionTable emptyTable) {
    for (Projection projection : projections) {
      emptyTable.addProjection(projection);
    }
  }

  /** Returns the ids of the projections that have {@code column}. */
  public BitSet findProjections(int column) {
    BitSet ids = new BitSet();
    for (Projection projection : projections) {
      ids.set(projection.getId(), projection.getColumnSet().get(column));
    }
    return ids;
  }

  /** Returns a goal as features of {@code table}, which must be over the goal's own factors. */
  public int[] restoreGoal(int position, FeatureTable table) {
    int[] goal = new int[words[position]];
    int featureCount = 0;
    for (int index = position + 1; index <= position + goal.length; index = skipFeature(index)) {
      goal[featureCount++] = restoreFeature(index, table);
    }
    return featureCount == goal.length ? goal : Arrays.copyOf(goal, featureCount);
  }

  /** {@code factors} must be the goal's own. */
  public FactoredGoal restoreFactoredGoal(int position, FactorTable factors, int columnCount) {
    // Strict columns matter only for new projections.
    FeatureTable table =
        new FeatureTable(new ProjectionTable(columnCount, new BitSet()), factors, 8);
    return table.toFactoredGoal(restoreGoal(position, table));
  }

  /** Adds to {@code table} the features of a goal that have one of {@code projectionIds}. */
  public void restoreFeatures(int position, BitSet projectionIds, FeatureTable table) {
    for (int index = position + 1;
        index <= position + words[position];
        index = skipFeature(index)) {
      if (projectionIds.get(getProjectionId(index))) {
        restoreFeature(index, table);
      }
    }
  }

  /** Writes the factor id and the projection id of each feature of a goal. Returns their count. */
  int readFeatureIds(int position, int[] ids) {
    int idCount = 0;
    for (int index = position + 1;
        index <= position + words[position];
        index = skipFeature(index)) {
      ids[idCount++] = getFactorId(index);
      ids[idCount++] = getProjectionId(index);
    }
    return idCount / 2;
  }

  Projection getProjection(int id) {
    return projections[id];
  }

  private int restoreFeature(int index, FeatureTable table) {
    return table.internFeature(
        getFactorId(index),
        table.getProjections().importProjection(projections[getProjectionId(index)]).getId());
  }

  private int getFactorId(int index) {
    return words[index] < 0 ? ~words[index] : words[index] >> PROJECTION_BITS;
  }

  private int getProjectionId(int index) {
    return words[index] < 0 ? words[index + 1] : words[index] & ((1 << PROJECTION_BITS) - 1);
  }

  private int skipFeature(int index) {
    return index + (words[index] < 0 ? 2 : 1);
  }

  public long estimateBytes() {
    return (long) Integer.BYTES * words.length + (long) PROJECTION_BYTES * projections.length;
  }
}
