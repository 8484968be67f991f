package org.peerquery.rewrite;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.stream.IntStream;
import org.peerquery.model.Deadline;
import org.peerquery.model.MappingGraph;
import org.peerquery.rewrite.graph.CompiledGraph;
import org.peerquery.rewrite.graph.CompiledGraphCache;
import org.peerquery.rewrite.search.SearchLimit;
import org.peerquery.rewrite.search.SearchTrace;
import org.peerquery.rewrite.unfold.Workspace;

/** Predicts whether the {@link Planner} would abandon the joins of a network-scoped mapping. */
public final class DerivedGoalCounter {
  private DerivedGoalCounter() {}

  /**
   * Returns whether a query that the layout of one of {@code askers} suggests needs more searches
   * from {@code source} than the limit for large ones. Returns false if that is unknown by {@code
   * deadline}.
   *
   * @param peerShare the share of the peers behind {@code source} that {@code graph} has
   */
  public static boolean exceedsLimit(
      MappingGraph graph,
      String source,
      Collection<String> askers,
      double peerShare,
      Deadline deadline) {
    CompiledGraph compiled = new CompiledGraphCache(_ -> {}).compileGraph(graph);
    return askers.stream()
        .takeWhile(_ -> !deadline.isExpired())
        .flatMap(asker -> listSuggestedGoals(compiled, asker).stream())
        .anyMatch(root -> exceedsLimit(compiled, source, root, peerShare, deadline));
  }

  private static List<RootGoal> listSuggestedGoals(CompiledGraph graph, String asker) {
    return AskerOutlines.guessOutlines(graph, graph.getPeer(graph.getPeerIndex(asker)))
        .outlines()
        .values()
        .stream()
        .map(outline -> new RootGoal(asker, new Workspace().minimizeGoal(outline.buildGoal())))
        .toList();
  }

  /** Once a derived goal has proved large, so are assumed those that are not searched yet. */
  private static boolean exceedsLimit(
      CompiledGraph graph, String source, RootGoal first, double peerShare, Deadline deadline) {
    Set<RootGoal> derived = new HashSet<>();
    int smallGoalCount = 0;
    boolean hasLargeGoal = false;
    // The narrow goals are the quickest to search.
    Queue<RootGoal> pending =
        new PriorityQueue<>(Comparator.comparingInt(root -> root.goal().columnCount()));
    pending.add(first);
    while (!pending.isEmpty() && !deadline.isExpired()) {
      RootGoal root = pending.remove();
      GoalPlanner.Result result =
          GoalPlanner.planGoal(
              graph,
              root,
              null,
              SearchLimit.NONE,
              deadline,
              SearchScheduler.IMMEDIATE,
              /* listsSubqueries= */ false);
      if (derived.contains(root)) {
        boolean isLarge = countReachedPeers(result) > peerShare * Planner.MAX_SMALL_PLAN_SIZE;
        hasLargeGoal |= isLarge;
        smallGoalCount += isLarge ? 0 : 1;
      }
      result.plan().derivations().stream()
          .flatMap(derivation -> derivation.join().components().stream())
          .map(JoinPlan.Component::root)
          .filter(each -> each.peer().equals(source) && derived.add(each))
          .forEach(pending::add);
      if (derived.size() > Planner.MAX_DERIVED_GOAL_COUNT
          || (hasLargeGoal
              && derived.size() - smallGoalCount > Planner.MAX_LARGE_DERIVED_GOAL_COUNT)) {
        return true;
      }
    }
    return false;
  }

  private static long countReachedPeers(GoalPlanner.Result result) {
    if (result.search() == null) {
      return 0;
    }
    SearchTrace trace = result.search().getTrace();
    return IntStream.range(0, trace.getGraph().getPeerCount())
        .filter(peer -> trace.getGraph().getNodes(peer).stream().anyMatch(trace::hasEntries))
        .count();
  }
}
