package org.peerquery.rewrite.search;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.rewrite.factor.FactorContainment;
import org.peerquery.rewrite.factor.FactoredGoal;
import org.peerquery.rewrite.graph.CompiledGraph;
import org.peerquery.rewrite.graph.FactorUnfolder;

/**
 * Tells whether a goal that came back to a node with more rows will stop doing so. It follows that
 * one cycle alone, so that a recursion is known before its ever larger goals spread over the graph.
 * Its steps are memoized like all others, so only the first query pays for them. Used by one
 * thread.
 */
final class CycleProbe {
  /** A bounded recursion stops growing within a few rounds, since each adds a copy of its rules. */
  private static final int MAX_GROWING_ROUND_COUNT = 4;

  /** Rounds without growth permute columns or codes. */
  private static final int MAX_ROUND_COUNT = 64;

  private static final int MAX_FRONTIER_SIZE = 16;

  private record Probe(List<String> mappings, int size) {}

  private final FactorUnfolder unfolder;
  private final FactorContainment containment;
  private final KeptRewritings kept;
  private final Set<Probe> closedProbes = new HashSet<>();

  CycleProbe(FactorUnfolder unfolder, FactorContainment containment, KeptRewritings kept) {
    this.unfolder = unfolder;
    this.containment = containment;
    this.kept = kept;
  }

  /**
   * Returns the cycle that {@code rewriting} has just been around, if more rounds keep yielding
   * goals that no earlier one contains. Returns null otherwise, and when {@code deadline} expires.
   */
  @Nullable Recursion findRecursion(Rewriting rewriting, Deadline deadline) {
    Rewriting start = rewriting.findPreviousVisit();
    if (start == null) {
      return null;
    }
    List<CompiledGraph.Edge> cycle = new ArrayList<>();
    for (Rewriting step = rewriting;
        !step.equals(start);
        step = Objects.requireNonNull(step.getParent())) {
      cycle.addFirst(Objects.requireNonNull(step.getEdge()));
    }
    List<String> mappings = cycle.stream().map(CompiledGraph.Edge::mapping).toList();
    int size = rewriting.getGoal().measureSize();
    if (!closedProbes.add(new Probe(mappings, size))) {
      return null;
    }
    Map<CompiledGraph.Node, List<FactoredGoal>> seen = new HashMap<>();
    List<FactoredGoal> frontier = List.of(rewriting.getGoal());
    List<FactoredGoal> rounds = new ArrayList<>(List.of(start.getGoal(), rewriting.getGoal()));
    for (int growingCount = 0;
        growingCount < MAX_GROWING_ROUND_COUNT && rounds.size() < MAX_ROUND_COUNT; ) {
      for (CompiledGraph.Edge edge : cycle) {
        frontier =
            followEdge(frontier, edge, seen.computeIfAbsent(edge.source(), _ -> new ArrayList<>()));
        if (frontier == null) {
          return new Recursion(rewriting, mappings, rounds);
        }
        if (frontier.isEmpty() || deadline.isExpired()) {
          return null;
        }
      }
      rounds.add(frontier.getFirst());
      growingCount += frontier.getFirst().measureSize() > size ? 1 : 0;
      size = Math.max(size, frontier.getFirst().measureSize());
    }
    return new Recursion(rewriting, mappings, rounds);
  }

  /** Returns the largest new goals, the largest first, or null if an unfolding was cut short. */
  private @Nullable List<FactoredGoal> followEdge(
      List<FactoredGoal> goals, CompiledGraph.Edge edge, List<FactoredGoal> seen) {
    List<FactoredGoal> results = new ArrayList<>();
    for (FactoredGoal goal : goals) {
      if (!unfolder.unfoldGoal(goal, Objects.requireNonNull(edge.transition()), results)) {
        return null;
      }
    }
    List<FactoredGoal> added = new ArrayList<>();
    for (FactoredGoal raw : results) {
      if (!kept.containsGoal(edge.source(), raw)
          && seen.stream().noneMatch(other -> containment.containsGoal(other, raw))) {
        FactoredGoal goal = containment.minimizeGoal(raw);
        if (goal == null) {
          continue;
        }
        added.removeIf(other -> containment.containsGoal(goal, other));
        added.add(goal);
        seen.add(goal);
      }
    }
    added.sort(Comparator.comparingInt(FactoredGoal::measureSize).reversed());
    return added.subList(0, Math.min(added.size(), MAX_FRONTIER_SIZE));
  }
}
