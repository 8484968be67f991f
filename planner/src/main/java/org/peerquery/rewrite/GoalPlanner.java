package org.peerquery.rewrite;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.peerquery.logic.Goal;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.model.Deadline;
import org.peerquery.model.MappingPath;
import org.peerquery.model.QueryBudget;
import org.peerquery.model.UnreachedReason;
import org.peerquery.rewrite.factor.FactorContainment;
import org.peerquery.rewrite.factor.FactoredGoal;
import org.peerquery.rewrite.factor.GoalAssembler;
import org.peerquery.rewrite.factor.GoalFactorizer;
import org.peerquery.rewrite.graph.CompiledGraph;
import org.peerquery.rewrite.graph.CompiledPeer;
import org.peerquery.rewrite.graph.FactorUnfolder;
import org.peerquery.rewrite.search.Recursion;
import org.peerquery.rewrite.search.Rewriting;
import org.peerquery.rewrite.search.RewritingSearch;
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
  record Result(GoalPlan plan, List<Stop> stops, boolean timedOut) {}

  private final CompiledGraph graph;
  private final RootGoal root;
  private final Workspace workspace = new Workspace();
  private final Deadline abortDeadline;
  private final BitSet strictColumns;
  private final RewritingSearch search;
  private final SubqueryBuilder subqueryBuilder;
  private final List<RewritingSearch.Gap> gaps = new ArrayList<>();

  GoalPlanner(CompiledGraph graph, RootGoal root, Deadline deadline) {

    this.graph = graph;
    this.root = root;
    abortDeadline = QueryBudget.createAbortDeadline(deadline);
    strictColumns = GoalFactorizer.findStrictColumns(root.goal());
    FactorUnfolder unfolder = new FactorUnfolder(workspace, strictColumns);
    FactorContainment containment = new FactorContainment(workspace);
    search = new RewritingSearch(graph, unfolder, containment, deadline);
    subqueryBuilder = new SubqueryBuilder(unfolder, containment, strictColumns);
  }

  Result planGoal() {
    return runUntilAborted(this::assemblePlan, this::createAbortedPlan);
  }

  private <T> T runUntilAborted(Supplier<T> work, Supplier<T> abortedResult) {
    workspace.setDeadline(abortDeadline);
    try {
      return work.get();
    } catch (WorkMeter.DeadlineException e) {
      return abortedResult.get();
    } finally {
      workspace.setDeadline(null);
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
    return new Result(plan, List.of(), /* timedOut= */ true);
  }

  private Result assemblePlan() {
    runSearch();
    List<PeerSubquery> subqueries = buildSubqueries();
    gaps.addAll(search.listGaps());
    List<GoalPlan.Derivation> derivations = listDerivations();
    PlanGaps planGaps = new PlanGaps(graph);
    for (RewritingSearch.Gap gap : gaps) {
      planGaps.addGap(
          gap.edge().source().getPeerIndex(), gap.parent().extendPath(gap.edge()), gap.reason());
    }
    for (Rewriting rewriting : subqueryBuilder.getIncompleteRewritings()) {
      planGaps.addPeer(rewriting.getNode().getPeerIndex(), rewriting.getPath());
    }
    GoalPlan plan =
        new GoalPlan(
            subqueries,
            derivations,
            planGaps.listUnplannedPeers(),
            planGaps.listWarnings(search.getRecursions(), search.isTimedOut()),
            search.getStatistics());
    return new Result(plan, listStops(), search.isTimedOut());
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
    search.searchFrom(roots.goals().stream().map(this::factorizeRoot).toList(), peerIndex);
  }

  private FactoredGoal factorizeRoot(Goal goal) {
    CompiledPeer peer = graph.getPeer(graph.getPeerIndex(root.peer()));
    return GoalFactorizer.factorizeRoot(
        workspace.minimizeGoal(goal), strictColumns, peer.getFactors(), workspace);
  }

  private List<PeerSubquery> buildSubqueries() {
    List<PeerSubquery> subqueries = new ArrayList<>(graph.getPeerCount());
    List<Rewriting> rewritings = new ArrayList<>();
    Map<Integer, List<Rewriting>> codePeers = new TreeMap<>();
    for (int peerIndex = 0; peerIndex < graph.getPeerCount(); peerIndex++) {
      rewritings.clear();
      // A superseded goal adds no row, but can spare an equivalent one its longer path.
      Rewriting shortest = search.getShortestRewriting(peerIndex);
      if (shortest != null && shortest.isSuperseded()) {
        rewritings.add(shortest);
      }
      for (CompiledGraph.Node node : graph.getNodes(peerIndex)) {
        rewritings.addAll(search.getRewritings(node));
      }
      if (shortest != null && search.isCutOff()) {
        subqueryBuilder.skipPeer(shortest);
        continue;
      }
      PeerSubquery subquery = subqueryBuilder.buildSubquery(graph.getPeer(peerIndex), rewritings);
      if (subquery != null) {
        subqueries.add(subquery);
      } else if (!graph.getConstantTables(peerIndex).isEmpty()) {
        codePeers.put(peerIndex, new ArrayList<>());
      }
    }
    if (!codePeers.isEmpty()) {
      addCodeTableSubqueries(codePeers, subqueries);
    }
    return List.copyOf(subqueries);
  }

  /**
   * The search reads code rows from the layouts, and a database can have newer ones. A peer with a
   * subquery reports that as a changed layout. One that only its code rows left without a subquery
   * gets the goals that still read its code tables.
   */
  private void addCodeTableSubqueries(
      Map<Integer, List<Rewriting>> rewritingsByPeer, List<PeerSubquery> subqueries) {
    int rootIndex = graph.getPeerIndex(root.peer());
    List<Rewriting> roots = rewritingsByPeer.get(rootIndex);
    if (roots != null) {
      roots.add(
          search.createRoot(factorizeRoot(root.goal()), graph.getNodes(rootIndex).getFirst()));
    }
    visitEdges(
        (node, edge) -> {
          List<Rewriting> rewritings = rewritingsByPeer.get(edge.source().getPeerIndex());
          if (rewritings != null
              && edge.transition() != null
              && edge.kind() != CompiledGraph.Kind.NETWORK_SCOPE) {
            for (Rewriting parent : search.getRewritings(node)) {
              rewritings.addAll(search.unfoldWithCodeTables(parent, edge));
            }
          }
        });
    rewritingsByPeer.forEach(
        (peerIndex, rewritings) -> {
          PeerSubquery subquery =
              subqueryBuilder.buildSubquery(graph.getPeer(peerIndex), rewritings);
          if (subquery != null) {
            subqueries.add(subquery);
          }
        });
    subqueries.sort(Comparator.comparing(PeerSubquery::peer));
  }

  /**
   * A network-scoped mapping reads the union of all paths, so its unfoldings split like queries.
   */
  private List<GoalPlan.Derivation> listDerivations() {
    List<GoalPlan.Derivation> derivations = new ArrayList<>();
    Map<Integer, List<RewritingSearch.Gap>> stepsBySource = new TreeMap<>();
    visitEdges(
        (node, edge) -> {
          for (Rewriting parent :
              edge.kind() == CompiledGraph.Kind.NETWORK_SCOPE
                  ? search.getRewritings(node)
                  : List.<Rewriting>of()) {
            stepsBySource
                .computeIfAbsent(edge.source().getPeerIndex(), _ -> new ArrayList<>())
                .add(new RewritingSearch.Gap(parent, edge, UnreachedReason.REWRITING_LIMIT));
          }
        });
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
      Goal goal = GoalAssembler.assembleGoal(step.parent().getGoal(), strictColumns, workspace);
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
    visitEdges(
        (node, edge) -> {
          int sourceIndex = edge.source().getPeerIndex();
          if (edge.transition() != null && !isRelayedThrough(sourceIndex)) {
            // The edge with the ONLY rules comes last, and replaces the others of its mapping.
            boolean reachesStoredRows =
                search.getRewritings(edge.source()).stream()
                    .anyMatch(each -> edge.equals(each.getEdge()));
            stops.put(
                edge.mapping(),
                Stop.ofRewriting(
                    edge, Collections.min(search.getRewritings(node)), reachesStoredRows));
          }
        });
    return List.copyOf(stops.values());
  }

  private boolean isRelayedThrough(int peerIndex) {
    for (CompiledGraph.Node node : graph.getRelayNodes(peerIndex)) {
      if (!search.getRewritings(node).isEmpty()) {
        return true;
      }
    }
    return false;
  }

  /** Visits each edge of each node that has a goal. */
  private void visitEdges(BiConsumer<CompiledGraph.Node, CompiledGraph.Edge> visitor) {
    for (int peerIndex = 0; peerIndex < graph.getPeerCount(); peerIndex++) {
      for (CompiledGraph.Node node : graph.getNodes(peerIndex)) {
        for (int index = 0;
            !search.getRewritings(node).isEmpty() && index < node.getEdges().size();
            index++) {
          visitor.accept(node, node.getEdges().get(index));
        }
      }
    }
  }
}
