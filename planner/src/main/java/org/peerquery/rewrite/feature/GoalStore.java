package org.peerquery.rewrite.feature;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.peerquery.rewrite.factor.Factor;
import org.peerquery.rewrite.factor.FactorTable;

/**
 * Goals of one search without their tables, as a cached plan keeps them. Immutable.
 *
 * <p>The goals at a node are many combinations of few features. So a node's <i>block</i> lists the
 * ids of its features, and then each goal as a bit set of them. A goal is named by its {@link
 * #getPosition position}.
 */
public final class GoalStore {
  // The fields of a block.
  private static final int FEATURE_COUNT = 0;

  /** 1 if the ids of each feature fit one word, and otherwise 2. */
  private static final int WORDS_PER_FEATURE = 1;

  private static final int FEATURES = 2;

  private static final int PROJECTION_BITS = 14;
  private static final int FACTOR_BITS = Integer.SIZE - 1 - PROJECTION_BITS;
  private static final int PROJECTION_BYTES = 160;
  private static final int BLOCK_BYTES = 20;

  private static final int[] EMPTY_BLOCK = {0, 1};

  private final int[][] blocks;
  private final Projection[] projections;

  /** Takes ownership of {@code blocks}, by node, whose projections are those of {@code table}. */
  public GoalStore(int[][] blocks, ProjectionTable table) {
    this.blocks = blocks;
    projections = table.listProjections();
  }

  /** Returns the block of {@code goals}, which are features of {@code table}. */
  public static int[] encodeBlock(FeatureTable table, List<int[]> goals) {
    // One more than the index of each feature in the block, or 0.
    int[] numbers = new int[table.getSize()];
    int featureCount = 0;
    int excessBits = 0;
    for (int[] goal : goals) {
      for (int feature : goal) {
        if (numbers[feature] == 0) {
          numbers[feature] = ++featureCount;
          excessBits |= table.getFactorId(feature) >> FACTOR_BITS;
          excessBits |= table.getProjectionId(feature) >> PROJECTION_BITS;
        }
      }
    }
    int wordsPerFeature = excessBits == 0 ? 1 : 2;
    int wordsPerGoal = Math.ceilDiv(featureCount, Integer.SIZE);
    int start = FEATURES + wordsPerFeature * featureCount;
    int[] block = new int[start + wordsPerGoal * goals.size()];
    block[FEATURE_COUNT] = featureCount;
    block[WORDS_PER_FEATURE] = wordsPerFeature;
    for (int feature = 0; feature < numbers.length; feature++) {
      int word = FEATURES + wordsPerFeature * (numbers[feature] - 1);
      if (numbers[feature] != 0 && wordsPerFeature == 1) {
        block[word] =
            table.getFactorId(feature) << PROJECTION_BITS | table.getProjectionId(feature);
      } else if (numbers[feature] != 0) {
        block[word] = table.getFactorId(feature);
        block[word + 1] = table.getProjectionId(feature);
      }
    }
    for (int[] goal : goals) {
      for (int feature : goal) {
        block[start + (numbers[feature] - 1) / Integer.SIZE] |= 1 << (numbers[feature] - 1);
      }
      start += wordsPerGoal;
    }
    return block;
  }

  /** Returns the block without goals, which the caller must not modify. */
  public static int[] getEmptyBlock() {
    return EMPTY_BLOCK;
  }

  /** Returns an array that another store can share, if its projections have the same ids. */
  public int[] getBlock(int nodeIndex) {
    return blocks[nodeIndex];
  }

  /** Returns the position of the goal with {@code goalIndex} in the block of a node. */
  public static long getPosition(int nodeIndex, int goalIndex) {
    return (long) nodeIndex << Integer.SIZE | goalIndex;
  }

  /** Gives the projections the same ids in {@code emptyTable}. */
  public void exportProjections(ProjectionTable emptyTable) {
    for (Projection projection : projections) {
      emptyTable.addProjection(projection);
    }
  }

  /** Returns the indexes of a goal's features in its block, in a new array. */
  int[] listFeatures(long position) {
    int[] block = blocks[(int) (position >> Integer.SIZE)];
    int wordCount = countGoalWords(block);
    return listBits(block, findGoal(block, (int) position), wordCount);
  }

  /** Returns whether the id of each factor of a goal passes {@code test}. */
  public boolean testFactors(int nodeIndex, int goalIndex, IntPredicate test) {
    for (int feature : listFeatures(getPosition(nodeIndex, goalIndex))) {
      if (!test.test(getFactorId(blocks[nodeIndex], feature))) {
        return false;
      }
    }
    return true;
  }

  private static int[] listBits(int[] words, int start, int wordCount) {
    int count = 0;
    for (int word = 0; word < wordCount; word++) {
      count += Integer.bitCount(words[start + word]);
    }
    int[] indexes = new int[count];
    for (int word = 0, length = 0; word < wordCount; word++) {
      for (int rest = words[start + word]; rest != 0; rest &= rest - 1) {
        indexes[length++] = word * Integer.SIZE + Integer.numberOfTrailingZeros(rest);
      }
    }
    return indexes;
  }

  /** Returns a goal as features of {@code table}, which must be over the goal's own factors. */
  public int[] restoreGoal(long position, FeatureTable table) {
    int[] block = blocks[(int) (position >> Integer.SIZE)];
    int[] goal = listFeatures(position);
    for (int index = 0; index < goal.length; index++) {
      goal[index] = restoreFeature(block, goal[index], table);
    }
    return goal;
  }

  /** Lists the factors of a goal in the order of their ids. {@code factors} must be its own. */
  public List<Factor> listFactors(long position, FactorTable factors) {
    int[] block = blocks[(int) (position >> Integer.SIZE)];
    int[] factorIds = listFeatures(position);
    Arrays.setAll(factorIds, index -> getFactorId(block, factorIds[index]));
    Arrays.sort(factorIds);
    List<Factor> listed = new ArrayList<>(factorIds.length);
    for (int factorId : factorIds) {
      listed.add(factors.getPackedFactors().getFactor(factorId));
    }
    return listed;
  }

  /** Lists the features with {@code column} of some goals at one node. */
  public List<CellFeature> listCellFeatures(int nodeIndex, int[] goalIndexes, int column) {
    int[] block = blocks[nodeIndex];
    int[] union = new int[countGoalWords(block)];
    for (int goalIndex : goalIndexes) {
      int start = findGoal(block, goalIndex);
      for (int word = 0; word < union.length; word++) {
        union[word] |= block[start + word];
      }
    }
    List<CellFeature> features = new ArrayList<>(4);
    for (int feature : listBits(union, 0, union.length)) {
      Projection projection = getProjection(block, feature);
      if (projection.findCell(column) != null) {
        features.add(new CellFeature(getFactorId(block, feature), projection, column));
      }
    }
    return features;
  }

  private int restoreFeature(int[] block, int feature, FeatureTable table) {
    return table.internFeature(
        getFactorId(block, feature),
        table.getProjections().importProjection(getProjection(block, feature)).getId());
  }

  static int countFeatures(int[] block) {
    return block[FEATURE_COUNT];
  }

  static int getFactorId(int[] block, int feature) {
    return block[WORDS_PER_FEATURE] == 1
        ? block[FEATURES + feature] >> PROJECTION_BITS
        : block[FEATURES + 2 * feature];
  }

  Projection getProjection(int[] block, int feature) {
    return projections[
        block[WORDS_PER_FEATURE] == 1
            ? block[FEATURES + feature] & ((1 << PROJECTION_BITS) - 1)
            : block[FEATURES + 2 * feature + 1]];
  }

  private static int countGoalWords(int[] block) {
    return (block[FEATURE_COUNT] + Integer.SIZE - 1) / Integer.SIZE;
  }

  private static int findGoal(int[] block, int goalIndex) {
    return FEATURES
        + block[WORDS_PER_FEATURE] * block[FEATURE_COUNT]
        + goalIndex * countGoalWords(block);
  }

  public long estimateBytes() {
    return Arrays.stream(blocks)
            .mapToLong(block -> BLOCK_BYTES + Integer.BYTES * block.length)
            .sum()
        + (long) PROJECTION_BYTES * projections.length;
  }
}
