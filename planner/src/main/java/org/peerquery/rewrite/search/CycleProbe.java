package org.peerquery.rewrite.search;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.rewrite.factor.FactorContainment;
import org.peerquery.rewrite.factor.FactoredGoal;
import org.peerquery.rewrite.factor.GoalIndex;
import org.peerquery.rewrite.graph.CompiledGraph;

/**
 * Tells whether a goal that came back to a node with more rows will stop doing so. It follows that
 * one cycle alone, so that a recursion is known before its ever larger goals spread over the graph.
 * Its steps are memoized like all others, so only the first query pays for them. Thread-safe.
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

  private final KeptGoals kept;
  private final Set<Probe> closedProbes = ConcurrentHashMap.newKeySet();

  CycleProbe(KeptGoals kept) {
    this.kept = kept;
  }

  /**
   * Returns the cycle that {@code rewriting} has just been around, if more rounds keep yielding
   * goals that no earlier one contains. Returns null otherwise, and when {@code deadline} expires.
   */
  @Nullable Recursion findRecursion(Rewriting rewriting, Deadline deadline, SearchContext context) {
    Rewriting start = Objects.requireNonNull(rewriting.getPreviousVisit());
    List<Recursion.Step> steps = new ArrayList<>();
    for (Rewriting step = rewriting; step.getParent() != null; step = step.getParent()) {
      steps.addFirst(
          new Recursion.Step(Objects.requireNonNull(step.getEdge()), List.of(step.getGoal())));
    }
    List<CompiledGraph.Edge> cycle =
        steps.stream().skip(start.getDepth()).map(Recursion.Step::edge).toList();
    List<String> mappings = cycle.stream().map(CompiledGraph.Edge::mapping).toList();
    int size = rewriting.getGoal().measureSize();
    if (!closedProbes.add(new Probe(mappings, size))) {
      return null;
    }
    Map<CompiledGraph.Node, List<FactoredGoal>> seen = new HashMap<>();
    List<FactoredGoal> frontier = List.of(rewriting.getGoal());
    for (int roundCount = 0, growingCount = 0;
        growingCount < (size > MAX_SMALL_SIZE ? MAX_LARGE_ROUND_COUNT : MAX_GROWING_ROUND_COUNT)
            && roundCount < MAX_ROUND_COUNT;
        roundCount++) {
      for (CompiledGraph.Edge edge : cycle) {
        frontier =
            followEdge(
                frontier,
                edge,
                seen.computeIfAbsent(edge.source(), _ -> new ArrayList<>()),
                deadline,
                context);
        if (frontier == null) {
          return new Recursion(rewriting, mappings, steps);
        }
        if (frontier.isEmpty() || deadline.isExpired()) {
          return null;
        }
        steps.add(new Recursion.Step(edge, frontier));
      }
      growingCount += frontier.getFirst().measureSize() > size ? 1 : 0;
      size = Math.max(size, frontier.getFirst().measureSize());
    }
    return new Recursion(rewriting, mappings, steps);
  }

  private boolean isKept(
      FactoredGoal goal, CompiledGraph.Node node, FactorContainment containment) {
    GoalIndex<Rewriting> index = kept.getIndex(node, containment);
    synchronized (index) {
      return index.containsGoal(goal, containment);
    }
  }

  /** Returns the largest new goals, the largest first, or null if an unfolding was cut short. */
  private @Nullable List<FactoredGoal> followEdge(
      List<FactoredGoal> goals,
      CompiledGraph.Edge edge,
      List<FactoredGoal> seen,
      Deadline deadline,
      SearchContext context) {
    FactorContainment containment = context.getContainment();
    List<FactoredGoal> added = new ArrayList<>();
    List<FactoredGoal> results = new ArrayList<>();
    for (int index = 0;
        index < goals.size() && added.size() < MAX_FRONTIER_SIZE && !deadline.isExpired();
        index++) {
      results.clear();
      if (!context
          .getUnfolder()
          .unfoldGoal(goals.get(index), Objects.requireNonNull(edge.transition()), results)) {
        return null;
      }
      for (FactoredGoal raw : results) {
        boolean isNew =
            !deadline.isExpired()
                && !isKept(raw, edge.source(), containment)
                && seen.stream().noneMatch(other -> containment.containsGoal(other, raw));
        FactoredGoal goal = isNew ? containment.minimizeGoal(raw) : null;
        if (goal != null) {
          added.removeIf(other -> containment.containsGoal(goal, other));
          added.add(goal);
          seen.add(goal);
        }
      }
    }
    added.sort(Comparator.comparingInt(FactoredGoal::measureSize).reversed());
    return added.subList(0, Math.min(added.size(), MAX_FRONTIER_SIZE));
  }
}
