package org.peerquery.rewrite;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.UnreachedReason;

/**
 * Learns a {@link WideGoal} for each peer and central table, and searches its plan in the
 * background, so that no query waits for columns that it does not use. Thread-safe.
 */
final class WideGoals {
  record Match(GoalPlan widePlan, Projection projection) {}

  private record Center(CompiledPeer peer, int tableIndex) {}

  /** What is known about one center. The lock of the enclosing instance guards it. */
  private static final class Demand {
    final CompiledPeer peer;
    @Nullable WideGoal requested;
    volatile @Nullable WideGoal planned;
    int missCount;
    Deadline retryTime = Deadline.afterMillis(0);

    Demand(Center center) {
      peer = center.peer();
    }
  }

  /** A wide search costs about as much as this many direct ones. */
  private static final int MIN_MISS_COUNT = 2;

  private static final int MAX_CELL_COUNT = 40;
  private static final int MAX_CENTER_COUNT = 10_000;
  private static final Duration SEARCH_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration RETRY_DELAY = Duration.ofMinutes(10);

  private final CompiledGraphCache graphs;
  private final GoalTable goalTable;
  private final PlanCache plans;
  private final Executor background;
  private final Set<Demand> waitingDemands = new HashSet<>();
  private final Cache<Center, Demand> demands =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_CENTER_COUNT).build();

  WideGoals(CompiledGraphCache graphs, GoalTable goalTable, PlanCache plans, Executor background) {
    this.graphs = graphs;
    this.goalTable = goalTable;
    this.plans = plans;
    this.background = background;
  }

  /**
   * Returns the wide plan of which {@code root} is a projection. If there is none yet, requests one
   * and returns null.
   */
  @Nullable Match findMatch(RootGoal root, CompiledGraph graph, Deadline deadline) {
    CompiledPeer peer = graph.getPeer(graph.getPeerIndex(root.peer()));
    StarGoal star = new StarGoal(root.goal(), peer.getLayout());
    Demand demand = demands.get(new Center(peer, star.getCentralTable()), Demand::new);
    WideGoal wide = demand.planned;
    if (wide != null
        && wide.yieldsGoal(star, root.goal())
        && plans.hasPlan(new RootGoal(root.peer(), wide.goal()))) {
      GoalPlan plan = planGoal(demand, wide, graph, deadline);
      return plan == null ? null : new Match(plan, star.projectFrom(wide.cells()));
    }
    if (recordMiss(demand, star, root)) {
      background.execute(this::planMostMissedGoal);
    }
    return null;
  }

  /** Returns whether {@code demand} began to wait for a search. */
  private synchronized boolean recordMiss(Demand demand, StarGoal star, RootGoal root) {
    WideGoal wider = WideGoal.widenGoal(demand.requested, star, demand.peer.getLayout());
    if (!demand.retryTime.isExpired()
        || wider.cells().size() > MAX_CELL_COUNT
        || !wider.yieldsGoal(star, root.goal())) {
      return false;
    }
    demand.requested = wider;
    return ++demand.missCount >= MIN_MISS_COUNT && waitingDemands.add(demand);
  }

  private void planMostMissedGoal() {
    Demand demand;
    WideGoal wide;
    synchronized (this) {
      demand =
          Collections.max(waitingDemands, Comparator.comparingInt(waiting -> waiting.missCount));
      waitingDemands.remove(demand);
      wide = demand.requested;
    }
    CompiledGraph graph = graphs.getNewestGraph();
    if (wide != null
        && graph != null
        && graph.hasPeer(demand.peer)
        && planGoal(demand, wide, graph, Deadline.afterMillis(SEARCH_TIMEOUT.toMillis())) != null) {
      WideGoal earlier = demand.planned;
      demand.planned = wide;
      if (earlier != null && !earlier.goal().equals(wide.goal())) {
        plans.discardPlan(new RootGoal(demand.peer.getName(), earlier.goal()));
      }
    }
  }

  /**
   * Returns null if the search cannot start in time, or gives a plan that a direct search might
   * improve.
   */
  private @Nullable GoalPlan planGoal(
      Demand demand, WideGoal wide, CompiledGraph graph, Deadline deadline) {
    RootGoal root = new RootGoal(demand.peer.getName(), wide.goal());
    GoalPlan plan;
    try {
      plan =
          plans.getPlan(
              root, graph, GoalPlanner.createSpeculative(graph, goalTable, deadline), deadline);
    } catch (PeerQueryException overloaded) {
      return null;
    }
    if (plan.derivations().isEmpty()
        && plan.unplanned().stream()
            .noneMatch(peer -> peer.reason() == UnreachedReason.REWRITING_LIMIT)) {
      return plan;
    }
    if (!deadline.isExpired()) {
      plans.discardPlan(root);
      abandonGoal(demand);
    }
    return null;
  }

  private synchronized void abandonGoal(Demand demand) {
    demand.requested = null;
    demand.planned = null;
    demand.retryTime = Deadline.afterMillis(RETRY_DELAY.toMillis());
  }
}
