package org.peerquery.rewrite;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.lang.ref.WeakReference;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;

/**
 * Plans a root goal without a search, as a projection of a wider goal's plan. Thread-safe.
 *
 * <p>The queries of one peer differ in their columns and conditions, but follow the same few joins.
 * Each peer and central table therefore has one {@link WideGoal} with all the joins asked for so
 * far, and only a new join costs a search. The result is used only if containment proves that the
 * projection equals the root goal. See journal/wide-plans.md.
 */
final class WidePlanner {
  private record ProjectedPlan(
      WeakReference<CompiledGraph> graph,
      Projection projection,
      GoalPlan widePlan,
      GoalPlan plan) {}

  private static final int BYTES_PER_SUBQUERY = 300;

  private final WideGoals wideGoals;
  private final Cache<RootGoal, ProjectedPlan> projectedPlans;

  WidePlanner(WideGoals wideGoals, long maxBytes) {
    this.wideGoals = wideGoals;
    projectedPlans =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(maxBytes)
            .expireAfter(
                new ReuseExpiry<RootGoal, ProjectedPlan>(
                    Duration.ofSeconds(30), Duration.ofMinutes(10)))
            .weigher((_, entry) -> BYTES_PER_SUBQUERY * (1 + entry.widePlan().subqueries().size()))
            .build();
  }

  /**
   * Returns null if {@code root} needs a search of its own, for which at least half of the time is
   * left.
   */
  @Nullable GoalPlan findPlan(RootGoal root, CompiledGraph graph, Deadline deadline) {
    ProjectedPlan earlier = projectedPlans.getIfPresent(root);
    if (earlier != null && earlier.graph().refersTo(graph)) {
      return earlier.plan();
    }
    if (earlier == null && !reachesOtherPeer(root, graph)) {
      return null;
    }
    WideGoals.Match match =
        wideGoals.findMatch(root, graph, deadline.shortenBy(deadline.getRemainingMillis() / 2));
    if (match == null) {
      return null;
    }
    PlanProjector projector = new PlanProjector(match.projection());
    GoalPlan plan =
        earlier != null && earlier.projection().equals(match.projection())
            ? projector.repairPlan(match.widePlan(), earlier.widePlan(), earlier.plan())
            : projector.projectPlan(match.widePlan());
    if (plan != null) {
      projectedPlans.put(
          root,
          new ProjectedPlan(
              new WeakReference<>(graph), match.projection(), match.widePlan(), plan));
    }
    return plan;
  }

  /**
   * A goal that no mapping can supply, such as one that needs a value where all make keys, is
   * quicker to search.
   */
  private static boolean reachesOtherPeer(RootGoal root, CompiledGraph graph) {
    Workspace workspace = new Workspace();
    for (CompiledGraph.Edge edge : graph.getIncomingEdges(graph.getPeerIndex(root.peer()))) {
      CompiledMapping mapping = edge.compiled();
      if (mapping != null
          && !workspace.unfoldGoal(root.goal(), mapping.getRules()).goals().isEmpty()) {
        return true;
      }
    }
    return false;
  }
}
