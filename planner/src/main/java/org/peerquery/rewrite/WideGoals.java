package org.peerquery.rewrite;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.UnreachedReason;

/**
 * Learns a {@link WideGoal} for each peer and central table, and searches its plan in the
 * background, so that no query waits for columns that it does not use. Thread-safe.
 */
final class WideGoals {
  record Match(GoalPlan widePlan, Projection projection) {}

  private record Center(CompiledPeer peer, int tableIndex) {}

  /** What is known about one center. Thread-safe. */
  private static final class Demand {
    final CompiledPeer peer;
    volatile @Nullable WideGoal requested;
    volatile @Nullable WideGoal planned;
    final AtomicInteger missCount = new AtomicInteger();
    private Deadline retryTime = Deadline.afterMillis(0);

    Demand(Center center) {
      peer = center.peer();
    }

    /** Widens {@code requested} to yield {@code root}, and returns whether a search is due. */
    synchronized boolean recordMiss(StarGoal star, RootGoal root) {
      if (!retryTime.isExpired()) {
        return false;
      }
      WideGoal wider = WideGoal.widenGoal(requested, star, peer.getLayout());
      if (wider.cells().size() > MAX_CELL_COUNT || !wider.yieldsGoal(star, root.goal())) {
        return false;
      }
      requested = wider;
      return missCount.incrementAndGet() >= MIN_MISS_COUNT;
    }

    synchronized void abandonGoal() {
      requested = null;
      planned = null;
      retryTime = Deadline.afterMillis(RETRY_DELAY.toMillis());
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
    if (demand.recordMiss(star, root) && enqueueDemand(demand)) {
      background.execute(this::planMostMissedGoal);
    }
    return null;
  }

  /** Returns whether {@code demand} began to wait for a search. */
  private synchronized boolean enqueueDemand(Demand demand) {
    return waitingDemands.add(demand);
  }

  private void planMostMissedGoal() {
    Demand demand;
    WideGoal wide;
    synchronized (this) {
      demand =
          Collections.max(
              waitingDemands, Comparator.comparingInt(waiting -> waiting.missCount.get()));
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
    } catch (PeerQueryException e) {
      if (e.getCode() != ErrorCode.OVERLOADED) {
        throw e;
      }
      return null;
    }
    if (plan.derivations().isEmpty()
        && plan.unplanned().stream()
            .noneMatch(peer -> peer.reason() == UnreachedReason.REWRITING_LIMIT)) {
      return plan;
    }
    if (!deadline.isExpired()) {
      plans.discardPlan(root);
      demand.abandonGoal();
    }
    return null;
  }
}
