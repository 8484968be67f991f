package org.peerquery.rewrite;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.lang.ref.WeakReference;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.model.UnreachedReason;

/**
 * Plans a root goal without a search, as a projection of a wider goal's plan. Thread-safe.
 *
 * <p>The queries of one peer differ in their columns and conditions, but follow the same few joins.
 * Each peer and central table therefore has one {@link WideGoal} with all the joins asked for so
 * far, and only a new join costs a search. The result is used only if containment proves that the
 * projection equals the root goal. See journal/wide-plans.md.
 */
final class WidePlanner {
  private record Center(CompiledPeer peer, int tableIndex) {}

  private record ProjectedPlan(
      WeakReference<CompiledGraph> graph,
      Projection projection,
      GoalPlan widePlan,
      GoalPlan plan) {}

  private static final int MAX_CELL_COUNT = 40;
  private static final int MAX_CENTER_COUNT = 10_000;
  private static final int BYTES_PER_SUBQUERY = 300;

  private static final Duration RETRY_DELAY = Duration.ofMinutes(10);

  private final GoalTable goalTable;
  private final PlanCache widePlans;
  private final Cache<RootGoal, ProjectedPlan> projectedPlans;
  private final Cache<Center, WideGoal> wideGoals =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_CENTER_COUNT).build();

  /** The centers whose wide goal could not be rewritten. Their root goals are searched directly. */
  private final Cache<Center, Boolean> failedCenters =
      Caffeine.newBuilder().executor(Runnable::run).expireAfterWrite(RETRY_DELAY).build();

  WidePlanner(GoalTable goalTable, PlanCache widePlans, long maxBytes) {
    this.goalTable = goalTable;
    this.widePlans = widePlans;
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

  /** Returns null if {@code root} needs a search of its own, for which half of the time is left. */
  @Nullable GoalPlan findPlan(RootGoal root, CompiledGraph graph, Deadline deadline) {
    ProjectedPlan earlier = projectedPlans.getIfPresent(root);
    if (earlier != null && earlier.graph().refersTo(graph)) {
      return earlier.plan();
    }
    if (earlier == null && !reachesOtherPeer(root, graph)) {
      return null;
    }
    CompiledPeer peer = graph.getPeer(graph.getPeerIndex(root.peer()));
    StarGoal star = new StarGoal(root.goal(), peer.getLayout());
    Center center = new Center(peer, star.getCentralTable());
    WideGoal wide =
        failedCenters.getIfPresent(center) == null ? widenGoal(center, star, root) : null;
    if (wide == null) {
      return null;
    }
    RootGoal wideRoot = new RootGoal(root.peer(), wide.goal());
    Deadline wideDeadline = deadline.shortenBy(deadline.getRemainingMillis() / 2);
    GoalPlanner planner = GoalPlanner.createSpeculative(graph, goalTable, wideDeadline);
    GoalPlan widePlan = widePlans.getPlan(wideRoot, graph, planner, wideDeadline);
    Projection projection = star.projectFrom(wide.cells());
    GoalPlan plan = projectPlan(widePlan, projection, earlier, planner.getWorkBudget());
    if (plan != null) {
      projectedPlans.put(
          root, new ProjectedPlan(new WeakReference<>(graph), projection, widePlan, plan));
    } else if (!wideDeadline.isExpired()) {
      failedCenters.put(center, true);
      wideGoals.invalidate(center);
    }
    return plan;
  }

  private static @Nullable GoalPlan projectPlan(
      GoalPlan widePlan, Projection projection, @Nullable ProjectedPlan earlier, long workBudget) {
    if (!widePlan.derivations().isEmpty()
        || widePlan.unplanned().stream()
            .anyMatch(peer -> peer.reason() == UnreachedReason.REWRITING_LIMIT)) {
      return null;
    }
    PlanProjector projector = new PlanProjector(projection);
    return earlier != null && earlier.projection().equals(projection)
        ? projector.repairPlan(widePlan, earlier.widePlan(), earlier.plan(), workBudget)
        : projector.projectPlan(widePlan, workBudget);
  }

  /**
   * Returns the center's wide goal with the cells of {@code star}, or null if it cannot yield
   * {@code root}.
   */
  private @Nullable WideGoal widenGoal(Center center, StarGoal star, RootGoal root) {
    WideGoal known = wideGoals.getIfPresent(center);
    WideGoal wide = WideGoal.widenGoal(known, star, center.peer().getLayout());
    if (wide.cells().size() > MAX_CELL_COUNT
        || !new PlanProjector(star.projectFrom(wide.cells()))
            .yieldsGoal(wide.goal(), root.goal())) {
      return null;
    }
    if (!wide.equals(known)) {
      wideGoals.put(center, wide);
      if (known != null) {
        widePlans.discardPlan(new RootGoal(root.peer(), known.goal()));
      }
    }
    return wide;
  }

  /**
   * A goal that no mapping can supply, such as one that needs a value where all make keys, needs no
   * wide search.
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
