package org.peerquery.rewrite.feature;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.rewrite.factor.Factor;
import org.peerquery.rewrite.factor.FactorTable;
import org.peerquery.rewrite.factor.PackedFactors;
import org.peerquery.rewrite.factor.ProjectionShape;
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
      goal[index] = restoreFeature(goal[index], table);
    }
    return goal;
  }

  /** Returns all goals as {@link #restoreGoal} does, but numbers each feature once. */
  public int[][] restoreGoals(FeatureTable table) {
    int[] numbers = new int[featureCount];
    for (int feature = 0; feature < featureCount; feature++) {
      numbers[feature] = restoreFeature(feature, table);
    }
    int[][] restored = new int[getSize()][];
    for (int goalIndex = 0; goalIndex < restored.length; goalIndex++) {
      int[] goal = goals.getGoal(goalIndex).clone();
      for (int index = 0; index < goal.length; index++) {
        goal[index] = numbers[goal[index]];
      }
      restored[goalIndex] = goal;
    }
    return restored;
  }

  private int restoreFeature(int feature, FeatureTable table) {
    Projection projection = table.getProjections().importProjection(projections[feature]);
    return table.internFeature(factorIds[feature], projection.getId());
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

  /** A feature of the wide goals, or the join of two. */
  private static final class WideFeature {
    final int factorId;
    final Projection projection;

    /** The union of narrow features that it becomes. */
    int @Nullable [] choices;

    // The features that have been joined to this one, and the results.
    final List<WideFeature> partners = new ArrayList<>(0);
    final List<WideFeature> joins = new ArrayList<>(0);

    WideFeature(int factorId, Projection projection) {
      this.factorId = factorId;
      this.projection = projection;
    }
  }

  /** Adds the narrow goals of the wide goals in one block. */
  private final class Projector {
    private final ColumnSelection selection;
    private final Workspace workspace;
    private final WideFeature[] blockFeatures;

    // The goal in work, before and after its projection.
    private final WideFeature[] wideGoal;
    private final int[] narrowGoal;
    private int wideLength;

    Projector(GoalStore store, int[] block, ColumnSelection selection, Workspace workspace) {
      this.selection = selection;
      this.workspace = workspace;
      blockFeatures = new WideFeature[GoalStore.countFeatures(block)];
      Arrays.setAll(
          blockFeatures,
          feature ->
              new WideFeature(
                  GoalStore.getFactorId(block, feature), store.getProjection(block, feature)));
      wideGoal = new WideFeature[blockFeatures.length];
      narrowGoal = new int[blockFeatures.length];
    }

    void projectGoal(int[] features, int source) {
      long columns = 0;
      for (wideLength = 0; wideLength < features.length; wideLength++) {
        wideGoal[wideLength] = blockFeatures[features[wideLength]];
        columns |= wideGoal[wideLength].projection.getColumns();
      }
      if ((selection.getNeededColumns() & ~columns) != 0) {
        return;
      }
      for (long arguments : selection.getArgumentSets()) {
        if ((arguments & ~columns) == 0) {
          joinFeatures(arguments);
        }
      }
      long resultCount = 1;
      for (int combination = 0; combination < resultCount; combination++) {
        // The digits of the combination select one choice of each feature.
        int rest = combination;
        int length = 0;
        for (int index = 0; index < wideLength; index++) {
          int[] choices = getChoices(wideGoal[index], source);
          resultCount *= combination == 0 ? choices.length : 1;
          if (resultCount == 0 || resultCount > MAX_RESULT_COUNT) {
            skippedSource = skippedSource == NONE && resultCount > 0 ? source : skippedSource;
            return;
          }
          int feature = choices[rest == 0 ? 0 : rest % choices.length];
          rest = rest == 0 ? 0 : rest / choices.length;
          narrowGoal[length] = feature;
          length += feature == NO_FEATURE ? 0 : 1;
        }
        if (length > 0) {
          goals.offerGoal(narrowGoal, length, source);
        }
      }
    }

    /** Replaces the features that have one of {@code columns} by their join. */
    private void joinFeatures(long columns) {
      int joinIndex = -1;
      int length = 0;
      for (int index = 0; index < wideLength; index++) {
        WideFeature feature = wideGoal[index];
        boolean hasColumn = (feature.projection.getColumns() & columns) != 0;
        if (hasColumn && joinIndex >= 0) {
          wideGoal[joinIndex] = getJoin(wideGoal[joinIndex], feature);
        } else {
          joinIndex = hasColumn ? length : joinIndex;
          wideGoal[length++] = feature;
        }
      }
      wideLength = length;
    }

    private WideFeature getJoin(WideFeature first, WideFeature second) {
      int index = first.partners.indexOf(second);
      if (index >= 0) {
        return first.joins.get(index);
      }
      Factor factor = factors.getFactor(first.factorId);
      boolean sharesSlots = first.factorId == second.factorId && factor.isFunctional();
      first.partners.add(second);
      first.joins.add(
          new WideFeature(
              sharesSlots
                  ? first.factorId
                  : factors.addFactor(factor.joinWith(factors.getFactor(second.factorId))),
              selection.joinProjections(
                  first.projection,
                  second.projection,
                  sharesSlots ? 0 : factor.getSlotCount(),
                  factors.getTable())));
      return first.joins.getLast();
    }

    private int[] getChoices(WideFeature feature, int source) {
      int[] known = feature.choices;
      if (known == null) {
        ColumnSelection.Remainder remainder =
            selection.getRemainder(feature.projection, factors.getTable());
        skippedSource = skippedSource == NONE && !remainder.isComplete() ? source : skippedSource;
        known = projectFeature(feature.factorId, remainder);
        feature.choices = known;
      }
      return known;
    }

    private int[] projectFeature(int factorId, ColumnSelection.Remainder remainder) {
      Projection narrow = remainder.projection();
      ProjectionShape conditions = remainder.conditions();
      if (narrow == null) {
        return new int[0];
      }
      if (conditions == null && narrow.getColumns() == 0 && !canRemoveRows(factorId)) {
        return NO_FEATURE_CHOICE;
      }
      FactorTable table = factors.getTable();
      int[] features =
          remainder.strictSlots().isEmpty()
              ? new int[] {factorId}
              : table.requireSlots(factorId, remainder.strictSlots(), workspace).clone();
      if (conditions != null) {
        features =
            Arrays.stream(features)
                .flatMap(each -> Arrays.stream(table.requireCells(each, conditions, workspace)))
                .toArray();
      }
      for (int index = 0; index < features.length; index++) {
        features[index] = internFeature(features[index], narrow);
      }
      return features;
    }
  }
}
