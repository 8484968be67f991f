package org.peerquery.rewrite;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.peerquery.logic.Goal;
import org.peerquery.rewrite.factor.FactoredGoal;
import org.peerquery.rewrite.factor.GoalAssembler;
import org.peerquery.rewrite.factor.GoalFactorizer;
import org.peerquery.rewrite.graph.CompiledGraph;
import org.peerquery.rewrite.graph.CompiledPeer;
import org.peerquery.rewrite.term.Goals;
import org.peerquery.rewrite.unfold.Unfolder;
import org.peerquery.rewrite.unfold.Workspace;

/**
 * Unfolds the goals of one search through network-scoped mappings. Such a mapping reads the union
 * of all paths, but most results match on one path anyway. Those stay in the search, where
 * containment prunes them. Only the others need root goals of their own. Used by one thread.
 */
final class NetworkScopeSteps {
  /**
   * The results of one goal.
   *
   * @param isComplete false if a limit left some out
   */
  record Step(List<Goal> onePathGoals, List<Goal> joinedGoals, boolean isComplete) {}

  private record Input(Goal goal, String mapping) {}

  private final CompiledGraph graph;
  private final BitSet strictColumns;
  private final Workspace workspace;
  private final Map<Input, Step> steps = new HashMap<>();

  NetworkScopeSteps(CompiledGraph graph, BitSet strictColumns, Workspace workspace) {
    this.graph = graph;
    this.strictColumns = strictColumns;
    this.workspace = workspace;
  }

  /** Lists the {@link Step#onePathGoals} of {@code parent}, as factors of the edge's source. */
  List<FactoredGoal> listOnePathGoals(FactoredGoal parent, CompiledGraph.Edge edge) {
    CompiledPeer source = graph.getPeer(edge.source().getPeerIndex());
    return getStep(parent, edge).onePathGoals().stream()
        .map(
            goal ->
                GoalFactorizer.factorizeRoot(goal, strictColumns, source.getFactors(), workspace))
        .toList();
  }

  Step getStep(FactoredGoal parent, CompiledGraph.Edge edge) {
    Goal goal = GoalAssembler.assembleGoal(parent, strictColumns, workspace);
    return goal == null
        ? new Step(List.of(), List.of(), true)
        : steps.computeIfAbsent(new Input(goal, edge.mapping()), _ -> unfoldGoal(goal, edge));
  }

  private Step unfoldGoal(Goal goal, CompiledGraph.Edge edge) {
    Unfolder.Unfolding unfolding =
        workspace.minimizeUnfolding(
            workspace.unfoldGoal(
                goal, Objects.requireNonNull(edge.transition()).selectRules(goal)));
    GoalSplitter splitter =
        new GoalSplitter(graph, graph.getPeer(edge.source().getPeerIndex()), workspace);
    List<Goal> onePathGoals = new ArrayList<>();
    List<Goal> joinedGoals = new ArrayList<>();
    for (Goal result : unfolding.goals()) {
      // A goal without atoms read code rows alone, which the target's stored rows include. One
      // without outputs gives only a row of NULLs.
      if (Goals.hasAtoms(result) && Goals.hasPart(result, part -> !part.outputs().isEmpty())) {
        (splitter.matchesOnOnePath(result) ? onePathGoals : joinedGoals).add(result);
      }
    }
    return new Step(onePathGoals, joinedGoals, unfolding.complete());
  }
}
