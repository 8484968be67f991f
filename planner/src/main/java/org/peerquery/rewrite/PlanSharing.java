package org.peerquery.rewrite;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.EvaluationMeter;
import org.peerquery.model.PeerQueryException;
import org.peerquery.record.RecordBody;
import org.peerquery.rewrite.feature.ColumnSelection;
import org.peerquery.rewrite.graph.CompiledGraph;
import org.peerquery.rewrite.graph.CompiledPeer;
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
  /** A smaller graph is searched too quickly for sharing to matter. */
  static final int MIN_EDGE_COUNT = 256;

  /** The rewritings for each edge that the search of a core plan may make without a permit. */
  private static final int MAX_UNSCHEDULED_COST = 8;

  private static final long PREPARATION_TIMEOUT_MILLIS = 10_000;
  private static final int MAX_FAMILY_COUNT = 8192;
  private static final long MAX_CONSTANT_BYTES = 4096;

  /** A projected plan retains the wide and the core plan, which their cache may have evicted. */
  private static final Duration PROJECTION_LIFETIME = Duration.ofMinutes(1);

  private record Projection(CompiledGraph graph, GoalPlanner.Result result, KeptSearch search) {}

  /** A wide goal, and its column for each slot of a root goal. */
  private record Match(GoalFamily.WideGoal goal, List<Integer> columns) {}

  /** The first mapping into a member changes what its layout suggests. */
  private record Asker(String peer, long layoutFingerprint, boolean isUnmapped) {}

  private record Cost(int rewritingCount, long cpuNanos) {
    private static final int SAMPLE_COUNT = 64;

    /** Treats this as a moving average. */
    Cost addSample(Cost sample) {
      return new Cost(
          rewritingCount + (sample.rewritingCount - rewritingCount) / SAMPLE_COUNT,
          cpuNanos + (sample.cpuNanos - cpuNanos) / SAMPLE_COUNT);
    }
  }

  private final PlanCache plans;
  private final PlanCache wideCache;
  private final WidePlans widePlans;
  private final FrequentGoals frequentGoals;
  private final boolean sharesAlways;
  private final Cache<RootGoal, Projection> projections;
  private final Cache<GoalFamily.Key, GoalFamily> families =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_FAMILY_COUNT).build();

  private final Cache<Asker, AskerOutlines> askerOutlines =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_FAMILY_COUNT).build();

  /** Of the recent direct searches. A lost update is harmless. */
  private volatile Cost meanCost = new Cost(0, 0);

  /**
   * @param maxBytes the budget of the projected plans
   * @param sharesAlways whether each root goal first waits for a wide search, whatever that costs
   */
  PlanSharing(PlanCache plans, PlanCache wideCache, long maxBytes, boolean sharesAlways) {
    this.plans = plans;
    this.wideCache = wideCache;
    this.sharesAlways = sharesAlways;
    frequentGoals = new FrequentGoals(plans);
    widePlans = new WidePlans(wideCache, frequentGoals);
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
  void setNewestGraph(CompiledGraph graph) {
    widePlans.setNewestGraph(graph);
    frequentGoals.clearDueGoals();
    projections.invalidateAll();
  }

  @SuppressWarnings("ReferenceEquality") // Each graph version is compiled once.
  GoalPlanner.Result getPlan(
      RootGoal root, CompiledGraph graph, Deadline deadline, SearchScheduler searches) {
    widePlans.offerSearches(searches);
    if ((graph.getEdges().size() < MIN_EDGE_COUNT && !sharesAlways)
        || plans.hasCurrentPlan(root, graph)) {
      return plans.getPlan(root, graph, SearchLimit.NONE, deadline, searches);
    }
    Projection known = projections.getIfPresent(root);
    boolean isCurrent = known != null && known.graph() == graph;
    if (known != null && isCurrent && !known.search().hasLimitedPeer()) {
      return useProjection(root, known);
    }
    RootParts parts =
        isCurrent || (!sharesAlways && plans.hasRecentPlan(root, graph))
            ? null
            : splitRoot(root, graph, deadline);
    if (parts == null) {
      return plans.getPlan(root, graph, SearchLimit.NONE, deadline, searches);
    }
    GoalFamily family = getFamily(root.peer(), parts.outline().core(), graph);
    Match wide = findMatch(family, parts);
    if (sharesAlways && wide == null) {
      recordDirectSearch(family, parts, new Cost(0, 0));
      widePlans.runSearches(deadline.getRemainingMillis() / 4);
      wide = findMatch(family, parts);
    }
    Projection projection =
        wide == null ? null : projectPlan(parts, family, wide, graph, deadline, searches);
    if (projection != null) {
      projections.put(root, projection);
      projection
          .search()
          .setGrowthListener(() -> projections.asMap().replace(root, projection, projection));
      return useProjection(root, projection);
    }
    return wide == null
        ? searchDirectly(root, family, parts, graph, deadline, searches)
        : plans.getPlan(root, graph, SearchLimit.NONE, deadline, searches);
  }

  private GoalPlanner.Result useProjection(RootGoal root, Projection projection) {
    if (!sharesAlways) {
      frequentGoals.recordProjection(root, projection.graph());
    }
    return projection.result();
  }

  /** Records the search in {@code family}, which has no wide plan for {@code parts}. */
  private GoalPlanner.Result searchDirectly(
      RootGoal root,
      GoalFamily family,
      RootParts parts,
      CompiledGraph graph,
      Deadline deadline,
      SearchScheduler searches) {
    CpuShare cpu = new CpuShare();
    try {
      GoalPlanner.Result result = plans.getPlan(root, graph, SearchLimit.NONE, deadline, searches);
      if (result.timedOut() || result.isShareable()) {
        Cost cost = new Cost(result.plan().statistics().rewritingCount(), cpu.measureCpuNanos());
        meanCost = meanCost.addSample(cost);
        recordDirectSearch(family, parts, cost);
      }
      return result;
    } catch (PeerQueryException e) {
      // Wide plans are the way out of an overload, so they must not wait for searches to succeed.
      if (e.getCode() == ErrorCode.OVERLOADED) {
        recordDirectSearch(family, parts, meanCost);
      }
      throw e;
    } finally {
      widePlans.offerSearches(searches);
    }
  }

  /** See {@link Planner#prepareAsker}. Without {@code addsPlans}, it only repairs. */
  void prepareAsker(CompiledGraph graph, String peer, boolean addsPlans) {
    for (GoalOutline.Core core : getOutlines(peer, graph).outlines().keySet()) {
      GoalFamily family = getFamily(peer, core, graph);
      boolean isNew = family.findWideGoal(wideCache) == null && addsPlans && family.requestGuess();
      if (isNew) {
        widePlans.searchWideGoal(family);
      }
      KeptSearch search = widePlans.repairPlan(family);
      GoalFamily.WideGoal wide = family.getWideGoal();
      if (isNew && search != null && wide != null) {
        prepareFilters(wide, search);
      }
    }
  }

  /**
   * Plans the queries that filter one indexed column of {@code wide}. That caches their core plans,
   * and fills the memos of the last step at each member.
   */
  private void prepareFilters(GoalFamily.WideGoal wide, KeptSearch search) {
    CompiledGraph graph = search.getTrace().getGraph();
    List<RootGoal> roots = AskerOutlines.listFilteredGoals(wide.root(), graph);
    for (int index = 0; index < roots.size(); index++) {
      Deadline deadline = Deadline.afterMillis(PREPARATION_TIMEOUT_MILLIS);
      RootParts parts = splitRoot(roots.get(index), graph, deadline);
      Match match = parts == null ? null : matchGoal(wide, parts);
      Projection projection =
          parts == null || match == null
              ? null
              : projectSearch(parts, match, search, graph, deadline, SearchScheduler.IMMEDIATE);
      List<PeerSubquery> subqueries =
          projection == null ? List.of() : projection.result().plan().subqueries();
      for (int member = index; member < subqueries.size(); member += roots.size()) {
        var _ = RecordBody.findRecordPlan(subqueries.get(member));
      }
    }
  }

  private AskerOutlines getOutlines(String peer, CompiledGraph graph) {
    int peerIndex = graph.getPeerIndex(peer);
    CompiledPeer compiled = graph.getPeer(peerIndex);
    return askerOutlines.get(
        new Asker(
            peer, compiled.getLayoutFingerprint(), graph.listIncomingEdges(peerIndex).isEmpty()),
        _ -> AskerOutlines.guessOutlines(graph, compiled));
  }

  private GoalFamily getFamily(String peer, GoalOutline.Core core, CompiledGraph graph) {
    GoalOutline guess = getOutlines(peer, graph).outlines().get(core);
    return families.get(
        new GoalFamily.Key(peer, graph.getPeer(graph.getPeerIndex(peer)).getLayout(), core),
        key -> new GoalFamily(key, sharesAlways ? 0 : graph.getEdges().size(), guess));
  }

  private @Nullable Match findMatch(GoalFamily family, RootParts parts) {
    GoalFamily.WideGoal wide = family.findWideGoal(wideCache);
    Match match = wide == null ? null : matchGoal(wide, parts);
    if (match != null) {
      family.recordUse(parts.outline().cells());
    }
    return match;
  }

  private static @Nullable Match matchGoal(GoalFamily.WideGoal wide, RootParts parts) {
    List<Integer> columns = wide.outline().findColumns(parts.outline());
    return columns == null ? null : new Match(wide, columns);
  }

  private void recordDirectSearch(GoalFamily family, RootParts parts, Cost cost) {
    GoalOutline guess = family.getGuess();
    boolean fitsGuess = guess != null && guess.findColumns(parts.outline()) != null;
    if (family.recordDirectSearch(
        parts.outline().cells(), fitsGuess, cost.rewritingCount(), cost.cpuNanos())) {
      widePlans.addDueFamily(family);
    }
  }

  private @Nullable RootParts splitRoot(RootGoal root, CompiledGraph graph, Deadline deadline) {
    if (TermSizes.estimateConstants(root.goal()) > MAX_CONSTANT_BYTES) {
      return null;
    }
    int mainTable = getOutlines(root.peer(), graph).mainTable();
    Workspace workspace = new Workspace();
    workspace.setDeadline(deadline);
    try {
      return EvaluationMeter.ofDeadline(deadline, WorkMeter.DeadlineException::new)
          .callMetered(() -> RootParts.splitRoot(root, mainTable, graph, workspace));
    } catch (WorkMeter.DeadlineException e) {
      return null;
    }
  }

  /** Returns null if the root goal needs its own search. */
  private @Nullable Projection projectPlan(
      RootParts parts,
      GoalFamily family,
      Match match,
      CompiledGraph graph,
      Deadline deadline,
      SearchScheduler searches) {
    // A repair that fails leaves half of the time for a direct search.
    Deadline firstHalf = deadline.shortenBy(deadline.getRemainingMillis() / 2);
    KeptSearch wideSearch = widePlans.findSearch(family, match.goal(), graph, firstHalf, searches);
    return wideSearch == null
        ? null
        : projectSearch(parts, match, wideSearch, graph, deadline, searches);
  }

  private @Nullable Projection projectSearch(
      RootParts parts,
      Match match,
      KeptSearch wideSearch,
      CompiledGraph graph,
      Deadline deadline,
      SearchScheduler searches) {
    ColumnSelection selection = parts.selectColumns(match.columns(), wideSearch.getStrictColumns());
    if (selection == null) {
      return null;
    }
    GoalPlanner.Result core = getCorePlan(parts.core(), graph, deadline, searches);
    // Without a subquery, the asker would not notice that its code rows have changed.
    if (!core.isShareable()
        || (!graph.getConstantTables(graph.getPeerIndex(parts.core().peer())).isEmpty()
            && core.plan().subqueries().stream()
                .noneMatch(subquery -> subquery.peer().equals(parts.core().peer())))) {
      return null;
    }
    KeptSearch search = wideSearch.selectColumns(selection);
    PlanGaps gaps = search.findLayoutGaps();
    if (gaps == null) {
      return null;
    }
    GoalPlanner.Result result = ProjectedPlan.createPlan(search, core, parts.coreColumns(), gaps);
    if (graph.getPeerCount() <= GoalPlanner.MAX_EAGER_PEER_COUNT) {
      result.plan().subqueries().forEach(PeerSubquery::findGoals);
    }
    return search.hasLimitedPeer() ? null : new Projection(graph, result, search);
  }

  /** Most of these searches are too short to wait behind direct ones. */
  private GoalPlanner.Result getCorePlan(
      RootGoal core, CompiledGraph graph, Deadline deadline, SearchScheduler searches) {
    SearchLimit limit =
        new SearchLimit((long) MAX_UNSCHEDULED_COST * graph.getEdges().size(), Long.MAX_VALUE);
    try {
      return plans.getPlan(core, graph, limit, deadline, SearchScheduler.IMMEDIATE);
    } catch (SearchLimit.ExceededException e) {
      return plans.getPlan(core, graph, SearchLimit.NONE, deadline, searches);
    }
  }
}
