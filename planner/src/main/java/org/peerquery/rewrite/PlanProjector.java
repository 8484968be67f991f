package org.peerquery.rewrite;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.EncodedSubquery;
import org.peerquery.logic.Goal;
import org.peerquery.logic.GoalCodec;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.logic.Subquery;
import org.peerquery.model.MappingPath;

/** Applies one {@link Projection} to each subquery of a plan. */
final class PlanProjector {
  private final GoalProjector projector;
  private final Workspace workspace = new Workspace();

  PlanProjector(Projection projection) {
    projector = new GoalProjector(projection);
  }

  /** Returns null if the projection takes more work than a search would. */
  @Nullable GoalPlan projectPlan(GoalPlan wide) {
    return projectSubqueries(wide, Map.of(), Map.of());
  }

  /**
   * Projects only the subqueries that {@code earlierWide}, whose projection is {@code earlier},
   * lacks.
   */
  @Nullable GoalPlan repairPlan(GoalPlan wide, GoalPlan earlierWide, GoalPlan earlier) {
    return projectSubqueries(wide, indexByPeer(earlierWide), indexByPeer(earlier));
  }

  private @Nullable GoalPlan projectSubqueries(
      GoalPlan wide,
      Map<String, PeerSubquery> earlierInputs,
      Map<String, PeerSubquery> earlierResults) {
    List<PeerSubquery> results = new ArrayList<>(wide.subqueries().size());
    for (PeerSubquery input : wide.subqueries()) {
      if (input.equals(earlierInputs.get(input.peer()))) {
        PeerSubquery result = earlierResults.get(input.peer());
        if (result != null) {
          results.add(result);
        }
      } else if (!addProjection(input, results)
          || workspace.getSpentWork()
              > GoalPlanner.SPECULATIVE_WORK_BUDGET_PER_PEER * wide.subqueries().size()) {
        return null;
      }
    }
    return new GoalPlan(
        List.copyOf(results), List.of(), wide.unplanned(), wide.warnings(), wide.statistics());
  }

  private boolean addProjection(PeerSubquery input, List<PeerSubquery> results) {
    Subquery subquery = GoalCodec.decodeSubquery(input.subquery());
    GoalUnion union = new GoalUnion(workspace);
    for (int index = 0; index < subquery.goals().size(); index++) {
      List<Goal> goals = projector.projectGoal(subquery.goals().get(index));
      if (goals == null) {
        return false;
      }
      for (Goal goal : goals) {
        union.mergeGoal(goal, index);
      }
    }
    EncodedSubquery encoded = union.encodeSubquery(subquery.layoutFingerprint());
    if (encoded != null) {
      int[] indexes = union.listOriginIndexes();
      MappingPath[] paths = new MappingPath[indexes.length];
      Arrays.setAll(paths, index -> input.paths().get(indexes[index]));
      results.add(new PeerSubquery(input.peer(), encoded, List.of(paths)));
    }
    return true;
  }

  private static Map<String, PeerSubquery> indexByPeer(GoalPlan plan) {
    Map<String, PeerSubquery> subqueries = HashMap.newHashMap(plan.subqueries().size());
    plan.subqueries().forEach(subquery -> subqueries.put(subquery.peer(), subquery));
    return subqueries;
  }
}
