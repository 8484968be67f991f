package org.peerquery.rewrite.feature;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.peerquery.rewrite.factor.PackedFactors;
import org.peerquery.rewrite.unfold.Workspace;

/**
 * Goals that a search has kept at one node, as the inputs of the last step. Used by one thread.
 *
 * <p>Those of a wide search are read through a {@link ColumnSelection}. That commutes with
 * unfolding, and a row that subsumes another still does afterwards. So the results have all rows
 * that a search of the narrow goal would find.
 */
public final class NodeGoals {
  /** The result of {@link #findSkippedSource} if the goals have all rows. */
  public static final int NONE = -1;

  /** The most goals that the alternatives of one goal's strict columns may yield. */
  private static final int MAX_RESULT_COUNT = 4096;

  /** The result of a feature that has no selected column and removes no row. */
  private static final int NO_FEATURE = -1;

  private static final int[] NO_FEATURE_CHOICE = {NO_FEATURE};

  private final PackedFactors factors;
  private final GoalSet goals = new GoalSet();
  private int[] factorIds;
  private Projection[] projections;
  private int featureCount;
  private int skippedSource = NONE;

  /**
   * @param factors those of the node's peer
   * @param sources the indexes of the goals to read in the node's block, the preferred ones first
   * @param selection null unless {@code store} is that of a wider goal
   */
  public NodeGoals(
      GoalStore store,
      int nodeIndex,
      PackedFactors factors,
      int[] sources,
      @Nullable ColumnSelection selection,
      Workspace workspace) {
    this.factors = factors;
    int[] block = store.getBlock(nodeIndex);
    factorIds = new int[GoalStore.countFeatures(block)];
    projections = new Projection[factorIds.length];
    if (selection != null) {
      Projector projector = new Projector(store, block, selection, workspace);
      for (int source : sources) {
        projector.projectGoal(store.listFeatures(GoalStore.getPosition(nodeIndex, source)), source);
      }
      return;
    }
    for (; featureCount < factorIds.length; featureCount++) {
      factorIds[featureCount] = GoalStore.getFactorId(block, featureCount);
      projections[featureCount] = store.getProjection(block, featureCount);
    }
    for (int source : sources) {
      goals.appendGoal(store.listFeatures(GoalStore.getPosition(nodeIndex, source)), source);
    }
  }

  public int getSize() {
    return goals.getSize();
  }

  /** Returns the one of the constructor's {@code sources} that a goal is made from. */
  public int getSource(int goalIndex) {
    return goals.getLabel(goalIndex);
  }

  /** Returns the first source that a limit has left out, or {@link #NONE}. */
  public int findSkippedSource() {
    return skippedSource;
  }

  /**
   * Removes the slots of unselected columns, so that they count toward no limit of an unfolding.
   */
  public void removeUnreadSlots(Workspace workspace) {
    for (int feature = 0; feature < featureCount; feature++) {
      long readSlots = 0;
      for (Projection.Cell cell : projections[feature].getCells()) {
        for (int slot : cell.slots()) {
          readSlots |= 1L << slot;
        }
      }
      factorIds[feature] =
          factors.addFactor(
              factors.getFactor(factorIds[feature]).retainSlots(readSlots, workspace));
    }
  }

  /** Returns a goal as features of {@code table}, which must be over the node's factors. */
  public int[] restoreGoal(int goalIndex, FeatureTable table) {
    int[] goal = goals.getGoal(goalIndex).clone();
    for (int index = 0; index < goal.length; index++) {
      Projection projection = table.getProjections().importProjection(projections[goal[index]]);
      goal[index] = table.internFeature(factorIds[goal[index]], projection.getId());
    }
    return goal;
  }

  /** Returns the features of a goal, in an array that the caller must not modify. */
  int[] getGoal(int goalIndex) {
    return goals.getGoal(goalIndex);
  }

  int getFeatureCount() {
    return featureCount;
  }

  int getFactorId(int feature) {
    return factorIds[feature];
  }

  Projection getProjection(int feature) {
    return projections[feature];
  }

  private boolean canRemoveRows(int factorId) {
    return factors
            .getAttributes()[factorId * PackedFactors.ATTRIBUTE_COUNT + PackedFactors.GUARANTEES]
        != 0;
  }

  @SuppressWarnings("ReferenceEquality") // A selection interns its projections.
  private int internFeature(int factorId, Projection projection) {
    for (int feature = 0; feature < featureCount; feature++) {
      if (factorIds[feature] == factorId && projections[feature] == projection) {
        return feature;
      }
    }
    if (featureCount == factorIds.length) {
      factorIds = Arrays.copyOf(factorIds, 2 * featureCount);
      projections = Arrays.copyOf(projections, 2 * featureCount);
    }
    factorIds[featureCount] = factorId;
    projections[featureCount] = projection;
    goals.describeFeature(featureCount, projection.getColumns() != 0, canRemoveRows(factorId));
    return featureCount++;
  }

  /** Adds the narrow goals of the wide goals in one block. */
  private final class Projector {
    private final GoalStore store;
    private final int[] block;
    private final ColumnSelection selection;
    private final Workspace workspace;

    /** For each wide feature, the union of narrow ones that it becomes. */
    private final int[] @Nullable [] choices;

    private final int[] narrowGoal;

    Projector(GoalStore store, int[] block, ColumnSelection selection, Workspace workspace) {
      this.store = store;
      this.block = block;
      this.selection = selection;
      this.workspace = workspace;
      choices = new int[GoalStore.countFeatures(block)][];
      narrowGoal = new int[choices.length];
    }

    void projectGoal(int[] wideGoal, int source) {
      long missingColumns = selection.getNeededColumns();
      for (int index = 0; index < wideGoal.length && missingColumns != 0; index++) {
        missingColumns &= ~store.getProjection(block, wideGoal[index]).getColumns();
      }
      long resultCount = missingColumns == 0 ? 1 : 0;
      for (int combination = 0; combination < resultCount; combination++) {
        // The digits of the combination select one choice of each feature.
        int rest = combination;
        int length = 0;
        for (int wideFeature : wideGoal) {
          int[] features = getChoices(wideFeature);
          resultCount *= combination == 0 ? features.length : 1;
          if (resultCount == 0 || resultCount > MAX_RESULT_COUNT) {
            skippedSource = skippedSource == NONE && resultCount > 0 ? source : skippedSource;
            return;
          }
          int feature = features[rest == 0 ? 0 : rest % features.length];
          rest = rest == 0 ? 0 : rest / features.length;
          narrowGoal[length] = feature;
          length += feature == NO_FEATURE ? 0 : 1;
        }
        if (length > 0) {
          goals.offerGoal(narrowGoal, length, source);
        }
      }
    }

    private int[] getChoices(int wideFeature) {
      int[] known = choices[wideFeature];
      if (known == null) {
        known =
            projectFeature(
                GoalStore.getFactorId(block, wideFeature), store.getProjection(block, wideFeature));
        choices[wideFeature] = known;
      }
      return known;
    }

    private int[] projectFeature(int factorId, Projection wide) {
      ColumnSelection.Remainder remainder = selection.getRemainder(wide, factors.getTable());
      Projection narrow = remainder.projection();
      if (narrow.getColumns() == 0 && !canRemoveRows(factorId)) {
        return NO_FEATURE_CHOICE;
      }
      if (remainder.strictSlots().isEmpty()) {
        return new int[] {internFeature(factorId, narrow)};
      }
      int[] features =
          factors.getTable().requireSlots(factorId, remainder.strictSlots(), workspace).clone();
      for (int index = 0; index < features.length; index++) {
        features[index] = internFeature(features[index], narrow);
      }
      return features;
    }
  }
}
