package org.peerquery.rewrite;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.EvaluationMeter;
import org.peerquery.model.Layout;
import org.peerquery.model.PeerQueryException;
import org.peerquery.rewrite.feature.ColumnSelection;
import org.peerquery.rewrite.graph.CompiledGraph;
import org.peerquery.rewrite.search.CpuShare;
import org.peerquery.rewrite.search.SearchLimit;
import org.peerquery.rewrite.term.TermSizes;
import org.peerquery.rewrite.term.WorkMeter;
import org.peerquery.rewrite.unfold.Workspace;

/**
 * Gives a root goal a {@link ProjectedPlan} if its {@link GoalFamily} has a wide goal for it, and
 * otherwise a search of its own. See journal/shared-plans.md. Thread-safe.
 */
final class PlanSharing {
  /** What a projected plan costs with its share of a core plan, in rewritings for each edge. */
  private static final int PROJECTION_COST = 2;

  /** A smaller graph is searched too quickly for sharing to matter. */
  private static final int MIN_EDGE_COUNT = 256;

  private static final int MAX_FAMILY_COUNT = 8192;
  private static final long MAX_CONSTANT_BYTES = 4096;

  /** A projected plan retains the wide and the core plan, which their cache may have evicted. */
  private static final Duration PROJECTION_LIFETIME = Duration.ofMinutes(1);

  /** Returns a plan from the {@link PlanCache}, which searches or repairs it if necessary. */
  interface PlanSource {
    GoalPlanner.Result getPlan(RootGoal root, SearchLimit limit, Deadline deadline);
  }

  private record FamilyKey(String peer, Layout layout, GoalOutline.Core core) {}

  private record Projection(CompiledGraph graph, GoalPlanner.Result result, KeptSearch search) {}

  private final PlanCache plans;
  private final boolean sharesAlways;
  private final Cache<RootGoal, Projection> projections;
  private final Cache<FamilyKey, GoalFamily> families =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_FAMILY_COUNT).build();

  /**
   * @param maxBytes the budget of the projected plans
   * @param sharesAlways whether to ignore what the searches cost
   */
  PlanSharing(PlanCache plans, long maxBytes, boolean sharesAlways) {
    this.plans = plans;
    this.sharesAlways = sharesAlways;
    projections =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(maxBytes)
            .expireAfterWrite(PROJECTION_LIFETIME)
            .weigher(
                (RootGoal _, Projection projection) ->
                    (int) Math.min(Integer.MAX_VALUE, projection.search().estimateBytes()))
            .build();
  }

  /** Drops the projected plans, which are not repaired. */
  void discardProjections() {
    projections.invalidateAll();
  }

  @SuppressWarnings("ReferenceEquality") // Each graph version is compiled once.
  GoalPlanner.Result getPlan(
      RootGoal root, CompiledGraph graph, Deadline deadline, PlanSource source) {
    Projection known = projections.getIfPresent(root);
    boolean isCurrent = known != null && known.graph() == graph;
    if (known != null && isCurrent && !known.search().hasLimitedPeer()) {
      return known.result();
    }
    int edgeCount = graph.getEdges().size();
    RootParts parts =
        isCurrent
                || (edgeCount < MIN_EDGE_COUNT && !sharesAlways)
                || plans.hasCurrentPlan(root, graph)
            ? null
            : splitRoot(root, graph, deadline);
    if (parts == null) {
      return source.getPlan(root, SearchLimit.NONE, deadline);
    }
    GoalFamily family =
        families.get(
            new FamilyKey(
                root.peer(),
                graph.getPeer(graph.getPeerIndex(root.peer())).getLayout(),
                parts.outline().core()),
            key -> new GoalFamily(key.peer(), key.core(), plans, sharesAlways ? 0 : edgeCount));
    GoalFamily.WideGoal wide = family.selectGoal(parts.outline().cells());
    Projection projection =
        wide == null ? null : projectPlan(parts, family, wide, graph, deadline, source);
    if (projection != null) {
      projections.put(root, projection);
      projection
          .search()
          .setGrowthListener(() -> projections.asMap().replace(root, projection, projection));
      plans.discardPlan(root);
      return projection.result();
    }
    CpuShare cpu = new CpuShare();
    GoalPlanner.Result result = source.getPlan(root, SearchLimit.NONE, deadline);
    int savedCount = result.plan().statistics().rewritingCount() - PROJECTION_COST * edgeCount;
    if (result.timedOut() || isShareable(result)) {
      family.recordDirectSearch(parts.outline().cells(), savedCount, cpu.measureCpuNanos());
    }
    return result;
  }

  private static @Nullable RootParts splitRoot(
      RootGoal root, CompiledGraph graph, Deadline deadline) {
    if (TermSizes.estimateConstants(root.goal()) > MAX_CONSTANT_BYTES) {
      return null;
    }
    Workspace workspace = new Workspace();
    workspace.setDeadline(deadline);
    try {
      return EvaluationMeter.ofDeadline(deadline, WorkMeter.DeadlineException::new)
          .callMetered(() -> RootParts.splitRoot(root, graph, workspace));
    } catch (WorkMeter.DeadlineException e) {
      return null;
    }
  }

  /** Returns null if the root goal needs its own search, for which it leaves half of the time. */
  private @Nullable Projection projectPlan(
      RootParts parts,
      GoalFamily family,
      GoalFamily.WideGoal wide,
      CompiledGraph graph,
      Deadline deadline,
      PlanSource source) {
    Deadline firstHalf = deadline.shortenBy(deadline.getRemainingMillis() / 2);
    KeptSearch wideSearch = findWideSearch(family, wide, graph, firstHalf, source);
    if (wideSearch == null) {
      return null;
    }
    BitSet strictColumns = new BitSet();
    parts.coreColumns().forEach(strictColumns::set);
    List<Integer> wideColumns =
        parts.outline().cells().stream().map(wide.cells()::indexOf).toList();
    BitSet otherColumns = (BitSet) wideSearch.getStrictColumns().clone();
    parts.coreColumns().forEach(column -> otherColumns.clear(wideColumns.get(column)));
    if (!otherColumns.isEmpty()) {
      return null;
    }
    GoalPlanner.Result core = source.getPlan(parts.core(), SearchLimit.NONE, deadline);
    // Without a subquery, the asker would not notice that its code rows have changed.
    if (!isShareable(core)
        || (!graph.getConstantTables(graph.getPeerIndex(parts.core().peer())).isEmpty()
            && core.plan().subqueries().stream()
                .noneMatch(subquery -> subquery.peer().equals(parts.core().peer())))) {
      return null;
    }
    KeptSearch search = wideSearch.selectColumns(new ColumnSelection(wideColumns, strictColumns));
    GoalPlanner.Result result = ProjectedPlan.createPlan(search, core, parts.coreColumns());
    if (graph.getPeerCount() <= GoalPlanner.MAX_EAGER_PEER_COUNT) {
      result.plan().subqueries().forEach(PeerSubquery::findGoals);
    }
    return search.hasLimitedPeer() ? null : new Projection(graph, result, search);
  }

  /** Records the outcome in {@code family}. */
  private static @Nullable KeptSearch findWideSearch(
      GoalFamily family,
      GoalFamily.WideGoal wide,
      CompiledGraph graph,
      Deadline deadline,
      PlanSource source) {
    boolean mayRecover = true;
    KeptSearch search = null;
    try {
      GoalPlanner.Result result = source.getPlan(wide.root(), wide.limit(), deadline);
      mayRecover = result.timedOut();
      if (isShareable(result)) {
        search = result.search();
        family.recordSuccess(wide, result.plan().statistics().rewritingCount());
      }
    } catch (SearchLimit.ExceededException e) {
      mayRecover = false;
    } catch (PeerQueryException e) {
      if (e.getCode() != ErrorCode.OVERLOADED) {
        throw e;
      }
    } finally {
      if (search == null) {
        family.recordFailure(wide, mayRecover);
      }
    }
    return search;
  }

  /** Returns whether the goals that the search has kept give all rows of the plan. */
  private static boolean isShareable(GoalPlanner.Result result) {
    GoalPlan plan = result.plan();
    return !result.timedOut()
        && plan.unplanned().isEmpty()
        && plan.derivations().isEmpty()
        && plan.codeGoals().isEmpty()
        && plan.warnings().isEmpty();
  }
}
