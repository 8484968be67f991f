package org.peerquery.rewrite.search;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.BrokenMapping;
import org.peerquery.model.Deadline;
import org.peerquery.model.QueryBudget;
import org.peerquery.model.UnreachedReason;
import org.peerquery.rewrite.GoalPlan;
import org.peerquery.rewrite.factor.FactoredGoal;
import org.peerquery.rewrite.feature.FeatureTable;
import org.peerquery.rewrite.feature.GoalContainment;
import org.peerquery.rewrite.feature.GoalIndex;
import org.peerquery.rewrite.feature.StepTable;
import org.peerquery.rewrite.graph.CompiledGraph;
import org.peerquery.rewrite.term.Goals;

/**
 * Rewrites one root goal through the mapping graph, step by step, and prunes each goal that another
 * at the same node contains. That closes cycles, and {@link GrowthLimits} ends the others. The most
 * general goal expands first, so that less general ones are pruned on arrival. Used once.
 *
 * <p>Past the deadline, only nodes without a goal get one, and only until the cutoff.
 */
public final class RewritingSearch {
  /** An edge at and behind which rows can be missing, unless {@code parent} is superseded. */
  public record Gap(Rewriting parent, CompiledGraph.Edge edge, UnreachedReason reason) {}

  private final CompiledGraph graph;
  private final SearchContext callerContext;
  private final SearchSpace space;
  private final Deadline deadline;
  private final Deadline cutoff;
  private final GrowthLimits limits;
  private final CycleProbe cycleProbe;
  private final WorkQueue<Rewriting> queue = new WorkQueue<>(this::expandRewriting);

  private final KeptGoals kept;
  private final Queue<Gap> gaps = new ConcurrentLinkedQueue<>();
  private final LongAdder rewritingCount = new LongAdder();
  private final LongAdder keptCount = new LongAdder();
  private volatile boolean timedOut;
  private boolean stopsAtRecursion;

  public RewritingSearch(CompiledGraph graph, SearchContext callerContext, Deadline deadline) {
    this.graph = graph;
    this.callerContext = callerContext;
    space = callerContext.getSpace();
    this.deadline = deadline;
    cutoff = QueryBudget.createCutoffDeadline(deadline);
    limits = new GrowthLimits(graph);
    kept = new KeptGoals(graph, space);
    cycleProbe = new CycleProbe(kept, space);
  }

  /** Makes the search end at its first recursion, which leaves no usable plan. */
  public void stopAtRecursion() {
    stopsAtRecursion = true;
  }

  /** Starts with the goals of {@code earlierTrace}, if any, whose paths still exist. */
  public void searchFrom(
      List<FactoredGoal> roots, int peerIndex, @Nullable SearchTrace earlierTrace) {
    List<Rewriting> rootRewritings = new ArrayList<>();
    for (CompiledGraph.Node node : graph.getRelayNodes(peerIndex)) {
      roots.forEach(root -> rootRewritings.addAll(createRoots(root, node)));
    }
    TraceReplay replay = null;
    if (earlierTrace != null) {
      replay =
          new TraceReplay(
              earlierTrace, graph, rootRewritings, peerIndex, callerContext.createSibling());
      kept.setReplay(replay);
    }
    GoalContainment containment = callerContext.getContainment();
    for (Rewriting root : rootRewritings) {
      rewritingCount.increment();
      if (!kept.getIndex(root.getNode(), containment).containsGoal(root.getGoal(), containment)) {
        keepRewriting(root, callerContext);
        queue.addTask(root, root.getPriority());
      }
    }
    if (replay != null) {
      reopenEdges(replay);
    }
    queue.runTasks(callerContext);
  }

  /**
   * After the earlier search, each node contained all unfoldings that lead to it. That can now fail
   * only over an edge that is new, or whose source has lost a goal.
   */
  private void reopenEdges(TraceReplay replay) {
    Set<CompiledGraph.Edge> edges = new LinkedHashSet<>(replay.getAddedEdges());
    replay.getPeersWithLosses().stream()
        .forEach(peerIndex -> edges.addAll(graph.getOutgoingEdges(peerIndex)));
    for (CompiledGraph.Edge edge : edges) {
      for (Rewriting parent : List.copyOf(getRewritings(edge.target(), callerContext))) {
        // The other goals are in the queue.
        if (parent.getTraceEntry() != SearchTrace.NONE) {
          expandEdge(parent, edge, callerContext);
        }
      }
    }
  }

  /** Returns the goals at {@code node} that no other contains. */
  public List<Rewriting> getRewritings(CompiledGraph.Node node, SearchContext context) {
    return kept.getIndex(node, context.getContainment());
  }

  public boolean hasRewritings(CompiledGraph.Node node) {
    return kept.hasRewritings(node);
  }

  /** Returns whether a peer's goals differ from those of the earlier trace. */
  public boolean isChanged(int peerIndex) {
    return kept.isChanged(peerIndex);
  }

  /** Returns the goal with the shortest path to a peer, which can be superseded, or null. */
  public @Nullable Rewriting findShortestRewriting(int peerIndex, SearchContext context) {
    return kept.findShortestRewriting(peerIndex, context.getContainment());
  }

  /** Returns null if a limit has left out a goal, because a repair would not find that again. */
  public @Nullable SearchTrace createTrace() {
    return timedOut
            || listGaps().stream().anyMatch(gap -> gap.reason() == UnreachedReason.REWRITING_LIMIT)
        ? null
        : kept.createTrace(callerContext.getContainment());
  }

  /** Returns {@code root} with the empty path, unless it has no row. */
  public List<Rewriting> createRoots(FactoredGoal root, CompiledGraph.Node node) {
    FeatureTable table = space.getTable(node);
    int[] goal = callerContext.getUnfolder().splitRoot(root, table);
    return goal == null ? List.of() : List.of(new Rewriting(table, goal, node, null, null));
  }

  /**
   * Returns the goals for the stored rows of {@code edge}'s source that still read its code tables.
   * They take no part in the search.
   */
  public List<Rewriting> unfoldWithCodeTables(Rewriting parent, CompiledGraph.Edge edge) {
    FeatureTable table = space.getTable(edge.source());
    StepTable steps =
        new StepTable(graph.getUnreplacedTransition(edge.mapping()), parent.getTable(), table);
    List<int[]> results = callerContext.clearResults();
    if (!callerContext.getUnfolder().unfoldGoal(parent.getGoal(), steps, results)) {
      gaps.add(new Gap(parent, edge, UnreachedReason.REWRITING_LIMIT));
    }
    return results.stream()
        .map(goal -> new Rewriting(table, goal, edge.source(), parent, edge))
        .toList();
  }

  public List<Gap> listGaps() {
    return Stream.concat(
            limits.listGaps().stream(), gaps.stream().filter(gap -> !gap.parent().isSuperseded()))
        .toList();
  }

  public List<Recursion> getRecursions() {
    return limits.getRecursions();
  }

  public GoalPlan.Statistics getStatistics() {
    return new GoalPlan.Statistics(
        rewritingCount.intValue(), rewritingCount.intValue() - keptCount.intValue());
  }

  public boolean isTimedOut() {
    return timedOut;
  }

  /** Returns whether the search timed out so long ago that no more work should go into its plan. */
  public boolean isCutOff() {
    return timedOut && cutoff.isExpired();
  }

  private void expandRewriting(Rewriting parent, SearchContext context) {
    if (!parent.isSuperseded()) {
      context.consumeSum(prefetchSteps(parent));
    }
    List<CompiledGraph.Edge> edges = parent.getNode().getEdges();
    for (int index = 0; index < edges.size() && !parent.isSuperseded(); index++) {
      if (stopsAtRecursion && (timedOut || !getRecursions().isEmpty())) {
        return;
      }
      expandEdge(parent, edges.get(index), context);
    }
  }

  /**
   * Reads what the expansion of {@code parent} will need. A search mostly waits for memory, and a
   * cache miss costs an eighth as much in a short loop, where it overlaps with others.
   */
  private long prefetchSteps(Rewriting parent) {
    long sum = parent.getTable().prefetchTransfers(parent.getGoal());
    List<CompiledGraph.Edge> edges = parent.getNode().getEdges();
    for (int index = 0; index < edges.size(); index++) {
      StepTable steps = space.findSteps(edges.get(index));
      GoalIndex<Rewriting> goals = kept.findIndex(edges.get(index).source());
      sum += steps == null || goals == null ? 0 : steps.prefetchArrays() + goals.prefetchArrays();
    }
    return sum;
  }

  private void expandEdge(Rewriting parent, CompiledGraph.Edge edge, SearchContext context) {
    if (edge.transition() == null) {
      if (readsAffectedTable(parent, edge)) {
        gaps.add(new Gap(parent, edge, UnreachedReason.LAYOUT_CHANGED));
      }
    } else if (edge.kind() != CompiledGraph.Kind.NETWORK_SCOPE
        && !followEdge(parent, edge, context)
        && !limits.isLimited(edge.source())) {
      gaps.add(new Gap(parent, edge, UnreachedReason.REWRITING_LIMIT));
    }
  }

  /** Returns whether a broken rule of {@code edge}'s mapping could have given the goal a row. */
  private boolean readsAffectedTable(Rewriting rewriting, CompiledGraph.Edge edge) {
    BrokenMapping broken =
        Objects.requireNonNull(graph.getGraph().brokenMappings().get(edge.mapping()));
    return broken.targetTables() == null
        || Arrays.stream(rewriting.toFactoredGoal().getFactors())
            .flatMap(factor -> Goals.listParts(factor.getGoal()).stream())
            .flatMap(part -> part.atoms().stream())
            .anyMatch(atom -> broken.affectsTable(atom.getTableIndex()));
  }

  /** Returns false if a limit left out a goal. */
  private boolean followEdge(Rewriting parent, CompiledGraph.Edge edge, SearchContext context) {
    limits.recordWork(context.takeSpentWork());
    List<int[]> results = context.clearResults();
    boolean complete =
        !isClosed(edge.source(), context) && context.unfoldGoal(parent.getGoal(), edge, results);
    for (int index = 0; index < results.size(); index++) {
      if (index > 0 && isClosed(edge.source(), context)) {
        return false;
      }
      offerGoal(results.get(index), parent, edge, context);
    }
    return complete;
  }

  private boolean isClosed(CompiledGraph.Node node, SearchContext context) {
    if (!timedOut && deadline.isExpired()) {
      timedOut = true;
    }
    if (timedOut || limits.isClosed(node)) {
      GoalIndex<Rewriting> index = kept.getIndex(node, context.getContainment());
      synchronized (index.getTable()) {
        return isCutOff() || !index.isEmpty();
      }
    }
    return false;
  }

  private void offerGoal(
      int[] raw, Rewriting parent, CompiledGraph.Edge edge, SearchContext context) {
    rewritingCount.increment();
    CompiledGraph.Node node = edge.source();
    GoalContainment containment = context.getContainment();
    boolean isLimited = limits.isLimited(node);
    GoalIndex<Rewriting> index = kept.getIndex(node, containment);
    Rewriting rewriting;
    synchronized (index.getTable()) {
      int[] goal = index.minimizeNewGoal(raw, containment);
      if (goal == null) {
        return;
      }
      rewriting = new Rewriting(index.getTable(), goal, node, parent, edge);
      if (isLimited && limits.exceedsLimits(rewriting, index)) {
        return;
      }
      keepRewriting(rewriting, context);
    }
    if (rewriting.getPreviousVisit() != null) {
      limits.recordReturn(
          rewriting, isLimited ? null : cycleProbe.findRecursion(rewriting, deadline, context));
    }
    if (!node.getEdges().isEmpty()) {
      queue.addTask(rewriting, rewriting.getPriority());
    }
  }

  private void keepRewriting(Rewriting rewriting, SearchContext context) {
    kept.addRewriting(rewriting, context.getContainment());
    keptCount.increment();
  }
}
