package org.peerquery.rewrite.feature;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.peerquery.rewrite.factor.Factor;
import org.peerquery.rewrite.factor.FactorTable;
import org.peerquery.rewrite.graph.RoundTrip;
import org.peerquery.rewrite.graph.Transition;
import org.peerquery.rewrite.unfold.Workspace;

/**
 * Decides whether a goal contains all that a {@link RoundTrip} makes of it, which holds if each of
 * its factors absorbs the round trip. The search then omits the step back. Used by one thread.
 */
public final class RoundTripChecker {
  private static final int MAX_SLOT_COUNT = 32;
  private static final int TABLE_CAPACITY = 8;

  /** Column i copies slot i. */
  private final ProjectionTable projections = new ProjectionTable(MAX_SLOT_COUNT, new BitSet());

  private final GoalUnfolder unfolder;
  private final GoalContainment containment;

  public RoundTripChecker(Workspace workspace) {
    unfolder = new GoalUnfolder(workspace, projections, /* keepsNullRows= */ true);
    containment = new GoalContainment(workspace);
  }

  /** {@code table} is over the target of the first transition. A false result only costs work. */
  public boolean isAbsorbed(RoundTrip trip, FeatureTable table, int[] goal) {
    boolean hasUnknown = false;
    for (int feature : goal) {
      Boolean verdict = trip.findVerdict(table.getFactorId(feature));
      if (verdict != null && !verdict) {
        return false;
      }
      hasUnknown |= verdict == null;
    }
    return !hasUnknown || testFeatures(trip, table, goal);
  }

  private boolean testFeatures(RoundTrip trip, FeatureTable table, int[] goal) {
    for (int feature : goal) {
      // Another thread can have added the verdict since the first pass.
      Boolean absorbs = trip.findVerdict(table.getFactorId(feature));
      if (absorbs == null) {
        absorbs = testFactor(trip, table.getFactor(feature), table.getFactors().getTable());
        trip.addVerdict(table.getFactorId(feature), absorbs);
      }
      if (!absorbs) {
        return false;
      }
    }
    return true;
  }

  /** The results of a goal's factors combine only if both steps keep one anchor row for all. */
  private boolean testFactor(RoundTrip trip, Factor factor, FactorTable factors) {
    if (factor.getSlotCount() > MAX_SLOT_COUNT) {
      return false;
    }
    FeatureTable start = new FeatureTable(projections, factors, TABLE_CAPACITY);
    FeatureTable middle =
        new FeatureTable(projections, trip.getFirst().getSourceFactors(), TABLE_CAPACITY);
    int[] container = {
      start.internFeature(factor, projections.internCopies(factor.getSlotCount(), factors))
    };
    List<int[]> between = new ArrayList<>();
    List<int[]> results = new ArrayList<>();
    if (!unfoldGoals(List.of(container), start, trip.getFirst(), middle, between)
        || !unfoldGoals(between, middle, trip.getSecond(), start, results)) {
      return false;
    }
    GoalIndex<int[]> index = new GoalIndex<>(start);
    index.appendGoal(container, container);
    for (int[] result : results) {
      if (start.getAnchorTable(result) != factor.getAnchorTable()
          || !index.containsGoal(result, containment)) {
        return false;
      }
    }
    return true;
  }

  /** Returns false if a limit left out a result, or if a rule chooses the anchor anew. */
  private boolean unfoldGoals(
      List<int[]> goals,
      FeatureTable target,
      Transition transition,
      FeatureTable source,
      List<int[]> results) {
    StepTable steps = new StepTable(target, transition);
    for (int[] goal : goals) {
      if (!transition.keepsAnchor(target.getAnchorTable(goal))
          || !unfolder.unfoldGoal(goal, steps, 0, source, results)) {
        return false;
      }
    }
    return true;
  }
}
