package org.peerquery.rewrite.feature;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.rewrite.factor.Factor;
import org.peerquery.rewrite.factor.PackedFactors;
import org.peerquery.rewrite.unfold.Workspace;

/**
 * Applies a {@link ColumnSelection} to the goals that the search of the wide goal has kept at one
 * node. That commutes with unfolding, and a row that subsumes another still does afterwards. So the
 * results have all rows that a search of the narrow goal would find. Used by one thread.
 */
public final class GoalProjector {
  /** The most goals that the alternatives of one goal's strict columns may yield. */
  private static final int MAX_RESULT_COUNT = 4096;

  /** The result of a feature that has no selected column and removes no row. */
  private static final int NO_FEATURE = -1;

  private static final int[] NO_FEATURE_CHOICE = {NO_FEATURE};

  private final GoalStore goals;
  private final ColumnSelection selection;
  private final FeatureTable table;
  private final Workspace workspace;

  /** The block of the node, and for each of its features the union that it becomes. */
  private final int[] block;

  private final int[] @Nullable [] results;

  /** The features of each goal that was returned, as a bit set, if they are among the first 64. */
  private long[] signatures = new long[16];

  private int signatureCount;

  // Of the first 64 features, those that have a column, and those that can remove a row.
  private long cellFeatures;
  private long restrictingFeatures;

  /** The results are features of {@code table}, which is over the factors of the node. */
  public GoalProjector(
      GoalStore goals,
      int nodeIndex,
      ColumnSelection selection,
      FeatureTable table,
      Workspace workspace) {
    this.goals = goals;
    block = goals.getBlock(nodeIndex);
    results = new int[GoalStore.countFeatures(block)][];
    this.selection = selection;
    this.table = table;
    this.workspace = workspace;
  }

  /**
   * Returns the narrow goals of the wide goal at {@code position}, or null if they are too many.
   * Omits those that an earlier result obviously contains.
   */
  public @Nullable List<int[]> projectGoal(long position) {
    int[] wideGoal = goals.listFeatures(position);
    int featureCount = wideGoal.length;
    long missingColumns = selection.getNeededColumns();
    for (int index = 0; index < featureCount && missingColumns != 0; index++) {
      missingColumns &= ~goals.getProjection(block, wideGoal[index]).getColumns();
    }
    if (missingColumns != 0) {
      return List.of();
    }
    int[][] choices = new int[featureCount][];
    int resultCount = 1;
    for (int index = 0; index < featureCount; index++) {
      choices[index] = getResults(wideGoal[index]);
      resultCount *= choices[index].length;
      if (resultCount > MAX_RESULT_COUNT) {
        return null;
      }
    }
    List<int[]> narrowGoals = new ArrayList<>(0);
    for (int combination = 0; combination < resultCount; combination++) {
      int[] goal = combineChoices(choices, combination);
      if (addSignature(goal)) {
        narrowGoals.add(goal);
      }
    }
    return narrowGoals;
  }

  /** The digits of {@code combination} select one feature of each of {@code choices}. */
  private static int[] combineChoices(int[][] choices, int combination) {
    int[] goal = new int[choices.length];
    int length = 0;
    int rest = combination;
    for (int[] features : choices) {
      int feature = features[rest == 0 ? 0 : rest % features.length];
      rest = rest == 0 ? 0 : rest / features.length;
      boolean isNew = feature != NO_FEATURE;
      for (int index = 0; index < length; index++) {
        isNew &= goal[index] != feature;
      }
      if (isNew) {
        goal[length++] = feature;
      }
    }
    return Arrays.copyOf(goal, length);
  }

  /**
   * Returns false if an earlier goal has each feature of {@code goal} that has a column, and no
   * further one that removes rows. Most goals differ only in the columns that are not selected.
   */
  private boolean addSignature(int[] goal) {
    long signature = 0;
    for (int feature : goal) {
      if (feature >= Long.SIZE) {
        return true;
      }
      signature |= 1L << feature;
    }
    for (int index = 0; index < signatureCount; index++) {
      long earlier = signatures[index];
      if (((signature & ~earlier & cellFeatures) | (earlier & ~signature & restrictingFeatures))
          == 0) {
        return false;
      }
    }
    if (signatureCount == signatures.length) {
      signatures = Arrays.copyOf(signatures, 2 * signatureCount);
    }
    signatures[signatureCount++] = signature;
    return true;
  }

  private int[] getResults(int wideFeature) {
    int[] known = results[wideFeature];
    if (known == null) {
      known =
          projectFeature(
              GoalStore.getFactorId(block, wideFeature), goals.getProjection(block, wideFeature));
      results[wideFeature] = known;
    }
    return known;
  }

  private int[] projectFeature(int factorId, Projection wide) {
    PackedFactors factors = table.getFactors();
    ColumnSelection.Remainder remainder = selection.getRemainder(wide, factors.getTable());
    int cellCount = remainder.projection().getCells().length;
    if (cellCount == 0
        && factors
                .getAttributes()[
                factorId * PackedFactors.ATTRIBUTE_COUNT + PackedFactors.GUARANTEES]
            == 0) {
      return NO_FEATURE_CHOICE;
    }
    int projectionId = table.getProjections().importProjection(remainder.projection()).getId();
    // This case reads no factor, each of which is a cache miss.
    if (cellCount == wide.getCells().length && remainder.strictSlots().isEmpty()) {
      return new int[] {internFeature(factorId, projectionId)};
    }
    List<Factor> restricted =
        factors
            .getFactor(factorId)
            .retainSlots(remainder.readSlots(), workspace)
            .requireSlots(remainder.strictSlots(), workspace);
    int[] features = new int[restricted.size()];
    Arrays.setAll(
        features, index -> internFeature(factors.addFactor(restricted.get(index)), projectionId));
    return features;
  }

  private int internFeature(int factorId, int projectionId) {
    int feature = table.internFeature(factorId, projectionId);
    if (feature < Long.SIZE) {
      cellFeatures |= table.getColumns(feature) == 0 ? 0 : 1L << feature;
      restrictingFeatures |= table.getGuarantees(feature) == 0 ? 0 : 1L << feature;
    }
    return feature;
  }
}
