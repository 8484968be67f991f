package org.peerquery.rewrite;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Goal;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.model.Deadline;
import org.peerquery.model.MappingPath;
import org.peerquery.model.QueryBudget;
import org.peerquery.model.UnreachedReason;
import org.peerquery.rewrite.factor.FactoredGoal;
import org.peerquery.rewrite.factor.GoalAssembler;
import org.peerquery.rewrite.factor.GoalFactorizer;
import org.peerquery.rewrite.graph.CompiledGraph;
import org.peerquery.rewrite.graph.CompiledPeer;
import org.peerquery.rewrite.search.Recursion;
import org.peerquery.rewrite.search.Rewriting;
import org.peerquery.rewrite.search.RewritingSearch;
import org.peerquery.rewrite.search.SearchContext;
import org.peerquery.rewrite.search.SearchSpace;
import org.peerquery.rewrite.search.SearchTrace;
import org.peerquery.rewrite.search.TraceReplay;
import org.peerquery.rewrite.search.WorkQueue;
import org.peerquery.rewrite.term.Goals;
import org.peerquery.rewrite.term.WorkMeter;
import org.peerquery.rewrite.unfold.GoalUnion;
import org.peerquery.rewrite.unfold.Unfolder;
import org.peerquery.rewrite.unfold.Workspace;

/** Plans one root goal: searches, then assembles subqueries, derivations and gaps. Used once. */
final class GoalPlanner {
  /**
   * A plan with the mappings at which its search stopped. It must not be cached if it timed out.
   */
  record Result(
      GoalPlan plan, List<Stop> stops, boolean timedOut, @Nullable RepairBase repairBase) {}

  /**
   * What the plan for another graph version can start from.
   *
   * @param subqueries those that follow from their own peer's goals alone, ordered by peer name
   */
  record RepairBase(SearchTrace trace, List<PeerSubquery> subqueries) {}

  /** A repair of so many paths takes about 20 ms, which is too short to wait behind searches. */
  private static final int MAX_UNSCHEDULED_LOSS_COUNT = 1_000;

  private final CompiledGraph graph;
  private final RootGoal root;
  private final SearchContext context;
  private final Workspace workspace;
  private final Deadline abortDeadline;
  private final BitSet strictColumns;
  private final RewritingSearch search;

  private final List<RewritingSearch.Gap> gaps = new ArrayList<>();

  private final @Nullable RepairBase base;

  GoalPlanner(CompiledGraph graph, RootGoal root, Deadline deadline) {
    this(graph, root, null, deadline);
  }

  private GoalPlanner(
      CompiledGraph graph, RootGoal root, @Nullable RepairBase base, Deadline deadline) {
    this.base = base;

    this.graph = graph;
    this.root = root;
    abortDeadline = QueryBudget.createAbortDeadline(deadline);
    strictColumns = GoalFactorizer.findStrictColumns(root.goal());
    context =
        new SearchContext(
            new SearchSpace(
                graph.getNodeCount(),
                graph.getEdges().size(),
                root.goal().columnCount(),
                strictColumns),
            abortDeadline);
    workspace = context.getWorkspace();
    search = new RewritingSearch(graph, context, deadline);
  }

  /**
   * With a {@code base}, searches only where {@code graph} differs from the version of that. All
   * but a small repair run through {@code searches}.
   */
  static Result planGoal(
      CompiledGraph graph,
      RootGoal root,
      @Nullable RepairBase base,
      Deadline deadline,
      SearchScheduler searches) {
    Supplier<Result> search = () -> new GoalPlanner(graph, root, base, deadline).planUntilAborted();
    try {
      return base != null && base.trace().countLostEntries(graph) <= MAX_UNSCHEDULED_LOSS_COUNT
          ? search.get()
          : searches.runSearch(search);
    } catch (TraceReplay.MismatchException e) {
      return planGoal(graph, root, null, deadline, searches);
    }
  }

  private Result planUntilAborted() {
    return runUntilAborted(this::assemblePlan, this::createAbortedPlan);
  }

  private <T> T runUntilAborted(Supplier<T> work, Supplier<T> abortedResult) {

    try {
      return context.callMetered(work);
    } catch (WorkMeter.DeadlineException e) {
      return abortedResult.get();
    }
  }

  private Result createAbortedPlan() {
    PlanGaps planGaps = new PlanGaps(graph);
    planGaps.addGap(
        graph.getPeerIndex(root.peer()),
        MappingPath.Empty.INSTANCE,
        UnreachedReason.REWRITING_LIMIT);
    GoalPlan plan =
        new GoalPlan(
            List.of(),
            List.of(),
            planGaps.listUnplannedPeers(),
            planGaps.listWarnings(search.getRecursions(), /* timedOut= */ true),
            search.getStatistics());
    return new Result(plan, List.of(), /* timedOut= */ true, null);
  }

  private Result assemblePlan() {
    runSearch();
    @Nullable PeerSubquery[] subqueries = reuseSubqueries();
    Map<Integer, SubqueryBuilder> builders = collectStoredGoals(subqueries);
    buildSubqueries(builders, subqueries);
    List<PeerSubquery> reusable = listMemberSubqueries(subqueries);
    boolean isExact =
        builders.values().stream().allMatch(builder -> builder.getIncompleteRewriting() == null);
    builders.forEach(this::addCodeTableGoals);
    boolean hasCodeTableGoals = buildSubqueries(builders, subqueries);
    gaps.addAll(search.listGaps());
    List<GoalPlan.Derivation> derivations = listDerivations();
    PlanGaps planGaps = new PlanGaps(graph);
    for (RewritingSearch.Gap gap : gaps) {
      planGaps.addGap(
          gap.edge().source().getPeerIndex(), gap.parent().extendPath(gap.edge()), gap.reason());
    }
    for (SubqueryBuilder builder : builders.values()) {
      Rewriting incomplete = builder.getIncompleteRewriting();
      if (incomplete != null && isMember(builder.getPeerName())) {
        planGaps.addPeer(incomplete.getNode().getPeerIndex(), incomplete.getPath());
      }
    }
    GoalPlan plan =
        new GoalPlan(
            hasCodeTableGoals ? listMemberSubqueries(subqueries) : reusable,
            derivations,
            planGaps.listUnplannedPeers(),
            planGaps.listWarnings(search.getRecursions(), search.isTimedOut()),
            search.getStatistics(),
            CodeGoals.listCodeGoals(graph, root, search, context, strictColumns));
    SearchTrace trace = isExact ? search.createTrace() : null;
    return new Result(
        plan,
        listStops(),
        search.isTimedOut(),
        trace == null ? null : new RepairBase(trace, reusable));
  }

  /** Runs the search alone, and returns the first cycles on which it does not close. */
  List<Recursion> findRecursions() {
    search.stopAtRecursion();
    return runUntilAborted(
        () -> {
          runSearch();
          return search.getRecursions();
        },
        search::getRecursions);
  }

  /** Runs the search alone, and returns whether it ends in time and without a gap. */
  boolean closesSearch() {
    return findRecursions().isEmpty()
        && !search.isTimedOut()
        && !abortDeadline.isExpired()
        && search.listGaps().isEmpty();
  }

  private void runSearch() {
    int peerIndex = graph.getPeerIndex(root.peer());
    CompiledPeer peer = graph.getPeer(peerIndex);
    Unfolder.Unfolding roots =
        workspace.replaceCodeAtoms(
            new Unfolder.Unfolding(List.of(root.goal()), true),
            peer.getCodeRules(graph.getConstantTables(peerIndex)));
    search.searchFrom(
        roots.goals().stream().map(this::factorizeRoot).toList(),
        peerIndex,
        base == null ? null : base.trace());
  }

  private FactoredGoal factorizeRoot(Goal goal) {
    CompiledPeer peer = graph.getPeer(graph.getPeerIndex(root.peer()));
    return GoalFactorizer.factorizeRoot(
        workspace.minimizeGoal(goal), strictColumns, peer.getFactors(), workspace);
  }

  /**
   * Returns by peer index the subqueries of {@code base} whose goals the search has not changed.
   */
  private @Nullable PeerSubquery[] reuseSubqueries() {
    @Nullable PeerSubquery[] subqueries = new PeerSubquery[graph.getPeerCount()];
    if (base != null) {
      for (PeerSubquery subquery : base.subqueries()) {
        int peerIndex = graph.findPeerIndex(subquery.peer());
        if (peerIndex >= 0 && !search.isChanged(peerIndex)) {
          subqueries[peerIndex] = subquery;
        }
      }
    }
    return subqueries;
  }

  /** Returns by peer index a builder for each null in {@code subqueries}. */
  private Map<Integer, SubqueryBuilder> collectStoredGoals(@Nullable PeerSubquery[] subqueries) {
    Map<Integer, SubqueryBuilder> builders = new LinkedHashMap<>();
    WorkQueue<Integer> peers =
        new WorkQueue<>(
            (peerIndex, threadContext) ->
                addKeptGoals(
                    peerIndex, Objects.requireNonNull(builders.get(peerIndex)), threadContext));
    for (int peerIndex = 0; peerIndex < subqueries.length; peerIndex++) {
      if (subqueries[peerIndex] == null) {
        builders.put(
            peerIndex,
            new SubqueryBuilder(graph.getPeer(peerIndex), context.getSpace().createTable()));
        peers.addTask(peerIndex, 0);
      }
    }
    peers.runTasks(context);
    return builders;
  }

  /** Returns whether it has replaced a null in {@code subqueries}. */
  private boolean buildSubqueries(
      Map<Integer, SubqueryBuilder> builders, @Nullable PeerSubquery[] subqueries) {
    boolean isChanged = false;
    for (Map.Entry<Integer, SubqueryBuilder> entry : builders.entrySet()) {
      if (subqueries[entry.getKey()] == null && !entry.getValue().isEmpty()) {
        subqueries[entry.getKey()] = entry.getValue().buildSubquery(strictColumns);
        isChanged = true;
      }
    }
    return isChanged;
  }

  private List<PeerSubquery> listMemberSubqueries(@Nullable PeerSubquery[] subqueries) {
    return Arrays.stream(subqueries)
        .filter(Objects::nonNull)
        .filter(subquery -> isMember(subquery.peer()))
        .toList();
  }

  private boolean isMember(String peer) {
    return !graph.getGraph().departedPeers().contains(peer);
  }

  private void addCodeTableGoals(int peerIndex, SubqueryBuilder builder) {
    if (builder.isEmpty()
        && builder.getIncompleteRewriting() == null
        && !graph.getConstantTables(peerIndex).isEmpty()) {
      builder.addRewritings(listCodeTableGoals(peerIndex), context);
    }
  }

  private void addKeptGoals(int peerIndex, SubqueryBuilder builder, SearchContext threadContext) {
    Rewriting shortest = search.findShortestRewriting(peerIndex, threadContext);
    if (shortest != null && search.isCutOff()) {
      builder.skipRewriting(shortest);
    } else if (shortest != null) {
      // A superseded goal adds no row, but can spare an equivalent one its longer path.
      List<Rewriting> rewritings =
          new ArrayList<>(shortest.isSuperseded() ? List.of(shortest) : List.of());
      for (CompiledGraph.Node node : graph.getNodes(peerIndex)) {
        rewritings.addAll(search.getRewritings(node, threadContext));
      }
      builder.addRewritings(rewritings, threadContext);
    }
  }

  /**
   * The search reads code rows from the layouts, and a database can have newer ones. A peer with a
   * subquery reports that as a changed layout. One that only its code rows left without a subquery
   * gets the goals that still read its code tables.
   */
  private List<Rewriting> listCodeTableGoals(int peerIndex) {
    List<Rewriting> rewritings = new ArrayList<>();
    if (graph.getPeer(peerIndex).getName().equals(root.peer())) {
      rewritings.addAll(
          search.createRoots(factorizeRoot(root.goal()), graph.getNodes(peerIndex).getFirst()));
    }
    for (CompiledGraph.Edge edge : graph.getOutgoingEdges(peerIndex)) {
      if (edge.transition() != null && edge.kind() != CompiledGraph.Kind.NETWORK_SCOPE) {
        for (Rewriting parent : search.getRewritings(edge.target(), context)) {
          rewritings.addAll(search.unfoldWithCodeTables(parent, edge));
        }
      }
    }
    return rewritings;
  }

  /**
   * A network-scoped mapping reads the union of all paths, so its unfoldings split like queries.
   */
  private List<GoalPlan.Derivation> listDerivations() {
    List<GoalPlan.Derivation> derivations = new ArrayList<>();
    Map<Integer, List<RewritingSearch.Gap>> stepsBySource = new TreeMap<>();
    for (CompiledGraph.Edge edge : graph.getNetworkScopedEdges()) {
      for (Rewriting parent : search.getRewritings(edge.target(), context)) {
        stepsBySource
            .computeIfAbsent(edge.source().getPeerIndex(), _ -> new ArrayList<>())
            .add(new RewritingSearch.Gap(parent, edge, UnreachedReason.REWRITING_LIMIT));
      }
    }
    stepsBySource.forEach(
        (peerIndex, steps) -> addDerivations(graph.getPeer(peerIndex), steps, derivations));
    return List.copyOf(derivations);
  }

  /** Each of {@code steps} becomes a gap unless all its rows are derived. */
  private void addDerivations(
      CompiledPeer source, List<RewritingSearch.Gap> steps, List<GoalPlan.Derivation> derivations) {
    GoalUnion union = new GoalUnion(workspace);
    long workLimit = workspace.getSpentWork() + Workspace.WORK_LIMIT;
    for (int index = 0; index < steps.size(); index++) {
      RewritingSearch.Gap step = steps.get(index);
      Goal goal =
          GoalAssembler.assembleGoal(step.parent().toFactoredGoal(), strictColumns, workspace);
      if (workspace.getSpentWork() > workLimit) {
        gaps.add(step);
      } else if (goal != null) {
        Unfolder.Unfolding unfolding =
            workspace.minimizeUnfolding(
                workspace.unfoldGoal(
                    goal, Objects.requireNonNull(step.edge().transition()).getRules()));
        for (Goal result : unfolding.goals()) {
          // A goal without atoms read code rows alone, which the target's stored rows include.
          if (Goals.hasAtoms(result)) {
            union.addGoal(result, index);
          }
        }
        if (!unfolding.complete()) {
          gaps.add(step);
        }
      }
    }
    for (GoalUnion.Member member : union.getMembers()) {
      RewritingSearch.Gap step = steps.get(member.originIndex());
      GoalSplitter splitter = new GoalSplitter(graph, source, workspace);
      if (!splitter.splitGoal(member.goal())) {
        gaps.add(step);
      }
      MappingPath path = step.parent().extendPath(step.edge());
      splitter.getJoins().forEach(join -> derivations.add(new GoalPlan.Derivation(path, join)));
    }
  }

  private List<Stop> listStops() {
    Map<String, Stop> stops = new LinkedHashMap<>();
    for (int peerIndex = 0; peerIndex < graph.getPeerCount(); peerIndex++) {
      for (CompiledGraph.Edge edge :
          isRelayedThrough(peerIndex)
              ? List.<CompiledGraph.Edge>of()
              : graph.getOutgoingEdges(peerIndex)) {
        List<Rewriting> parents = search.getRewritings(edge.target(), context);
        if (edge.transition() != null && !parents.isEmpty()) {
          // The edge with the ONLY rules comes last, and replaces the others of its mapping.
          boolean reachesStoredRows =
              search.getRewritings(edge.source(), context).stream()
                  .anyMatch(each -> edge.equals(each.getEdge()));
          stops.put(
              edge.mapping(),
              Stop.ofRewriting(
                  edge,
                  Collections.min(parents, Comparator.comparingLong(Rewriting::getPriority)),
                  reachesStoredRows));
        }
      }
    }
    return List.copyOf(stops.values());
  }

  private boolean isRelayedThrough(int peerIndex) {
    for (CompiledGraph.Node node : graph.getRelayNodes(peerIndex)) {
      if (search.hasRewritings(node)) {
        return true;
      }
    }
    return false;
  }
}
