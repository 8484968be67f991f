package org.peerquery.rewrite.feature;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.MappingPath;
import org.peerquery.record.RecordFeature;
import org.peerquery.record.RecordPlan;
import org.peerquery.rewrite.factor.PlainFactor;
import org.peerquery.rewrite.graph.CompiledPeer;
import org.peerquery.rewrite.unfold.Workspace;

/**
 * Collects the goals that run on one member's records. It neither minimizes them nor tests their
 * containment, which would cost more than evaluating them on the few records that a query reads.
 * Used by one thread.
 */
public final class RecordGoals {
  /** The number of a feature that has no compiled form. */
  private static final int NO_FEATURE = -1;

  private final CompiledPeer peer;
  private final GoalSet goals = new GoalSet();
  private PlainFactor[] factors = new PlainFactor[16];
  private Projection[] projections = new Projection[factors.length];
  private final List<RecordFeature> recordFeatures = new ArrayList<>(factors.length);
  private int[] goal = new int[16];

  // The last source of goals, and for each of its features one more than the number here, or 0.
  private @Nullable Object numberedSource;
  private int[] numbers = {};

  public RecordGoals(CompiledPeer peer) {
    this.peer = peer;
  }

  /** Adds a goal at one of the member's nodes. Returns false unless all its factors are plain. */
  public boolean addPlainGoal(NodeGoals source, int goalIndex, int label, Workspace workspace) {
    int[] features = source.getGoal(goalIndex);
    selectSource(source, source.getFeatureCount());
    for (int feature : features) {
      if (numbers[feature] == 0) {
        numberFeature(
            feature,
            peer.findPlainFactor(source.getFactorId(feature), workspace),
            source.getProjection(feature));
      }
    }
    return addGoal(features, label);
  }

  /**
   * Adds a goal of {@code table}, which is over the member's factors or its stored ones. Returns
   * false if a factor is not plain, or if a stored one cannot run on records.
   */
  public boolean addGoal(FeatureTable table, int[] features, int label, Workspace workspace) {
    selectSource(table, table.getSize());
    boolean isStored = table.getFactors().equals(peer.getStoredFactors().getPackedFactors());
    for (int feature : features) {
      if (numbers[feature] == 0) {
        int factorId = table.getFactorId(feature);
        numberFeature(
            feature,
            isStored
                ? peer.getRecordFactors().findStoredFactor(factorId)
                : peer.findPlainFactor(factorId, workspace),
            table.getProjection(feature));
      }
    }
    return addGoal(features, label);
  }

  /** Adds goals over the stored rows, labelled by index. Returns false as {@link #addGoal} does. */
  public boolean addStoredGoals(GoalList source) {
    selectSource(source, source.getFeatureCount());
    for (int feature = 0; feature < source.getFeatureCount(); feature++) {
      numberFeature(
          feature,
          peer.getRecordFactors().findStoredFactor(source.getFactor(feature).getId()),
          source.getProjection(feature));
    }
    List<int[]> listed = source.listGoals();
    return IntStream.range(0, listed.size()).allMatch(index -> addGoal(listed.get(index), index));
  }

  private void selectSource(Object source, int sourceFeatureCount) {
    if (!source.equals(numberedSource)) {
      numberedSource = source;
      numbers = new int[sourceFeatureCount];
    } else if (numbers.length < sourceFeatureCount) {
      numbers = Arrays.copyOf(numbers, 2 * sourceFeatureCount);
    }
  }

  private void numberFeature(int feature, @Nullable PlainFactor factor, Projection projection) {
    numbers[feature] = factor == null ? NO_FEATURE : internFeature(factor, projection);
  }

  /** Returns an element of {@link #numbers}. */
  @SuppressWarnings("ReferenceEquality") // A member's plain factors are interned.
  private int internFeature(PlainFactor factor, Projection projection) {
    int feature = recordFeatures.size();
    for (int known = 0; known < feature; known++) {
      if (factors[known] == factor && projections[known].hasSameCells(projection)) {
        return known + 1;
      }
    }
    List<RecordFeature.Cell> cells =
        factor.composeCells(projection.getRecordCells(), projection.getShape());
    if (cells == null) {
      return NO_FEATURE;
    }
    if (feature == factors.length) {
      factors = Arrays.copyOf(factors, 2 * feature);
      projections = Arrays.copyOf(projections, 2 * feature);
    }
    factors[feature] = factor;
    projections[feature] = projection;
    recordFeatures.add(new RecordFeature(factor.getCompiled(), cells));
    goals.describeFeature(feature, !cells.isEmpty(), factor.getCompiled().canRemoveRows());
    return feature + 1;
  }

  private boolean addGoal(int[] features, int label) {
    goal = features.length <= goal.length ? goal : new int[features.length];
    for (int index = 0; index < features.length; index++) {
      if (numbers[features[index]] == NO_FEATURE) {
        return false;
      }
      goal[index] = numbers[features[index]] - 1;
    }
    goals.offerGoal(goal, features.length, label);
    return true;
  }

  public boolean isEmpty() {
    return goals.getSize() == 0;
  }

  /** {@code pathsByLabel} gives the path of each goal that was added. */
  public RecordPlan createPlan(
      int columnCount, BitSet strictColumns, IntFunction<MappingPath> pathsByLabel) {
    int[] labels = new int[goals.getSize()];
    List<int[]> listed = new ArrayList<>(goals.getSize());
    for (int index = 0; index < goals.getSize(); index++) {
      listed.add(goals.getGoal(index));
      labels[index] = goals.getLabel(index);
    }
    return new RecordPlan(
        peer.getRecordFactors().getSchema(),
        columnCount,
        strictColumns,
        recordFeatures,
        listed,
        index -> pathsByLabel.apply(labels[index]));
  }
}
