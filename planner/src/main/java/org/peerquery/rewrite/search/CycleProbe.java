package org.peerquery.rewrite.search;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.rewrite.feature.FeatureTable;
import org.peerquery.rewrite.feature.GoalContainment;
import org.peerquery.rewrite.feature.GoalIndex;
import org.peerquery.rewrite.graph.CompiledGraph;

/**
 * Tells whether a goal that came back to a node with more rows will stop doing so. It follows that
 * one cycle alone, so that a recursion is known before its ever larger goals spread over the graph.
 * Its steps are memoized like all others, so only the first query pays for them.
 */
final class CycleProbe {
  /** A bounded recursion stops growing within a few rounds, since each adds a copy of its rules. */
  private static final int MAX_GROWING_ROUND_COUNT = 4;

  /** A goal past this size usually doubles in each round, and gets fewer growing rounds. */
  private static final int MAX_SMALL_SIZE = 20;

  private static final int MAX_LARGE_ROUND_COUNT = 2;

  /** Rounds without growth permute columns or codes. */
  private static final int MAX_ROUND_COUNT = 64;

  private static final int MAX_FRONTIER_SIZE = 16;

  private record Probe(List<String> mappings, int size) {}

  private record Frontier(CompiledGraph.Edge edge, List<int[]> goals) {}

  private final KeptGoals kept;
  private final SearchContext context;
  private final Set<Probe> closedProbes = new HashSet<>();

  CycleProbe(KeptGoals kept, SearchContext context) {
    this.kept = kept;
    this.context = context;
  }

  /**
   * Returns the cycle that {@code rewriting} has just been around, if more rounds keep yielding
   * goals that no earlier one contains. Returns null otherwise, and when {@code deadline} expires.
   */
  @Nullable Recursion findRecursion(Rewriting rewriting, Deadline deadline) {
    int startDepth = Objects.requireNonNull(rewriting.getPreviousVisit()).getDepth();
    List<Frontier> steps = new ArrayList<>();
    for (Rewriting step = rewriting; step.getParent() != null; step = step.getParent()) {
      steps.add(new Frontier(Objects.requireNonNull(step.getEdge()), List.of(step.getGoal())));
    }
    Collections.reverse(steps);
    List<CompiledGraph.Edge> cycle = steps.stream().skip(startDepth).map(Frontier::edge).toList();
    List<String> mappings = cycle.stream().map(CompiledGraph.Edge::mapping).toList();
    if (!closedProbes.add(new Probe(mappings, rewriting.measureSize()))
        || closesCycle(rewriting, cycle, steps, deadline)) {
      return null;
    }
    return new Recursion(rewriting, mappings, steps.stream().map(this::createStep).toList());
  }

  private Recursion.Step createStep(Frontier frontier) {
    FeatureTable table = context.getTable(frontier.edge().source());
    return new Recursion.Step(
        frontier.edge(), frontier.goals().stream().map(table::toFactoredGoal).toList());
  }

  /** Appends the steps of its rounds to {@code steps}. */
  private boolean closesCycle(
      Rewriting rewriting,
      List<CompiledGraph.Edge> cycle,
      List<Frontier> steps,
      Deadline deadline) {
    int size = rewriting.measureSize();
    Map<CompiledGraph.Node, GoalIndex<int[]>> seen = new HashMap<>();
    List<int[]> frontier = List.of(rewriting.getGoal());
    for (int roundCount = 0, growingCount = 0;
        growingCount < (size > MAX_SMALL_SIZE ? MAX_LARGE_ROUND_COUNT : MAX_GROWING_ROUND_COUNT)
            && roundCount < MAX_ROUND_COUNT;
        roundCount++) {
      for (CompiledGraph.Edge edge : cycle) {
        frontier =
            followEdge(
                frontier,
                edge,
                seen.computeIfAbsent(
                    edge.source(), node -> new GoalIndex<>(context.getTable(node))),
                deadline);
        if (frontier == null) {
          return false;
        }
        if (frontier.isEmpty() || deadline.isExpired()) {
          return true;
        }
        steps.add(new Frontier(edge, frontier));
      }
      int roundSize = rewriting.getTable().measureSize(frontier.getFirst());
      growingCount += roundSize > size ? 1 : 0;
      size = Math.max(size, roundSize);
    }
    return false;
  }

  /** Returns the largest new goals, the largest first, or null if an unfolding was cut short. */
  private @Nullable List<int[]> followEdge(
      List<int[]> goals, CompiledGraph.Edge edge, GoalIndex<int[]> seen, Deadline deadline) {
    GoalContainment containment = context.getContainment();
    List<int[]> added = new ArrayList<>();
    for (int index = 0;
        index < goals.size() && added.size() < MAX_FRONTIER_SIZE && !deadline.isExpired();
        index++) {
      List<int[]> results = new ArrayList<>();
      if (!context.unfoldEdge(
          goals.get(index),
          edge,
          context.getSteps(edge.target()),
          SearchContext.findEdgeIndex(edge),
          results)) {
        return null;
      }
      GoalIndex<Rewriting> keptGoals = kept.getIndex(edge.source());
      for (int[] raw : results) {
        boolean isNew =
            !deadline.isExpired()
                && !keptGoals.containsGoal(raw, containment)
                && !seen.containsGoal(raw, containment);
        int[] goal = isNew ? containment.minimizeGoal(seen.getTable(), raw) : null;
        if (goal != null) {
          seen.addGoal(goal, goal, added::remove, containment);
          added.add(goal);
        }
      }
    }
    added.sort(Comparator.comparingInt(seen.getTable()::measureSize).reversed());
    return added.subList(0, Math.min(added.size(), MAX_FRONTIER_SIZE));
  }
}
