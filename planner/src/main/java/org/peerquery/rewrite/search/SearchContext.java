package org.peerquery.rewrite.search;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.model.EvaluationMeter;
import org.peerquery.rewrite.factor.FactorTable;
import org.peerquery.rewrite.factor.FactoredGoal;
import org.peerquery.rewrite.feature.FeatureTable;
import org.peerquery.rewrite.feature.GoalContainment;
import org.peerquery.rewrite.feature.GoalUnfolder;
import org.peerquery.rewrite.feature.NodeGoals;
import org.peerquery.rewrite.feature.ProjectionTable;
import org.peerquery.rewrite.feature.StepTable;
import org.peerquery.rewrite.graph.CompiledGraph;
import org.peerquery.rewrite.graph.Transition;
import org.peerquery.rewrite.term.WorkMeter;
import org.peerquery.rewrite.unfold.Workspace;

/**
 * The features of one root goal at each node, and the buffers and algorithms that work on them.
 * Used by one thread.
 */
public final class SearchContext {
  /** The initial capacities of a table for a few goals, and of one for those of a search. */
  private static final int SMALL_CAPACITY = 8;

  private static final int NODE_CAPACITY = 16;

  private static final int MIN_RETAINED_EDGE_COUNT = 6;

  /** {@code goals} are those of {@code source}, as features of {@code table}. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  public record RestoredGoals(NodeGoals source, FeatureTable table, int[][] goals) {}

  private final CompiledGraph graph;
  private final Workspace workspace = new Workspace();
  private final ProjectionTable projections;
  private final GoalUnfolder unfolder;
  private final GoalContainment containment = new GoalContainment(workspace);
  private final @Nullable FeatureTable[] tablesByNode;
  private final @Nullable StepTable[] stepsByNode;
  private final List<int[]> results = new ArrayList<>();
  private final BitSet nodesWithTables = new BitSet();
  private final Map<CompiledGraph.Node, RestoredGoals> restoredGoals = new HashMap<>();
  private Deadline abortDeadline;
  private BiFunction<FactoredGoal, CompiledGraph.Edge, List<FactoredGoal>> scopeUnfolder =
      (_, _) -> List.of();

  /**
   * @param strictColumns the columns without whose value a goal has no row
   * @param abortDeadline see {@link WorkMeter#setDeadline}
   */
  public SearchContext(
      CompiledGraph graph, int columnCount, BitSet strictColumns, Deadline abortDeadline) {
    this.graph = graph;
    this.abortDeadline = abortDeadline;
    workspace.setDeadline(abortDeadline);
    projections = new ProjectionTable(columnCount, strictColumns);
    unfolder = new GoalUnfolder(workspace, projections);
    tablesByNode = new FeatureTable[graph.getNodeCount()];
    stepsByNode = new StepTable[graph.getNodeCount()];
  }

  public void setAbortDeadline(Deadline deadline) {
    abortDeadline = deadline;
    workspace.setDeadline(deadline);
  }

  /** Sets what gives the goals that a search follows over a network-scoped edge. */
  public void setScopeUnfolder(
      BiFunction<FactoredGoal, CompiledGraph.Edge, List<FactoredGoal>> newUnfolder) {
    scopeUnfolder = newUnfolder;
  }

  /**
   * Adds to {@code added} what {@code edge} makes of {@code goal}, as features of its source's
   * table. Returns false if a limit left out a goal of a relay edge.
   */
  boolean unfoldEdge(
      int[] goal, CompiledGraph.Edge edge, StepTable steps, int edgeIndex, List<int[]> added) {
    FeatureTable source = getTable(edge.source());
    if (edge.kind() != CompiledGraph.Kind.NETWORK_SCOPE) {
      return unfolder.unfoldGoal(goal, steps, edgeIndex, source, added);
    }
    for (FactoredGoal result :
        scopeUnfolder.apply(getTable(edge.target()).toFactoredGoal(goal), edge)) {
      Optional.ofNullable(unfolder.splitRoot(result, source)).ifPresent(added::add);
    }
    return true;
  }

  /** Discards the features and steps of all nodes. The projections stay. */
  public void discardTables() {
    for (int node = nodesWithTables.nextSetBit(0);
        node >= 0;
        node = nodesWithTables.nextSetBit(node + 1)) {
      tablesByNode[node] = null;
      stepsByNode[node] = null;
    }
    nodesWithTables.clear();
  }

  /** Runs {@code work}, so that the deadline also stops its patterns and functions. */
  public <T> T callMetered(Supplier<T> work) {
    return EvaluationMeter.ofDeadline(abortDeadline, WorkMeter.DeadlineException::new)
        .callMetered(work::get);
  }

  /** Gives the projections of {@code trace} the same ids here. Must precede all other calls. */
  public void importProjections(SearchTrace trace) {
    trace.getGoals().exportProjections(projections);
  }

  ProjectionTable getProjections() {
    return projections;
  }

  /** Returns a table that belongs to no node. */
  public FeatureTable createTable(FactorTable factors) {
    return new FeatureTable(projections, factors, SMALL_CAPACITY);
  }

  public FeatureTable getTable(CompiledGraph.Node node) {
    FeatureTable table = tablesByNode[node.getIndex()];
    if (table == null) {
      table =
          new FeatureTable(
              projections, graph.getPeer(node.getPeerIndex()).getFactors(), NODE_CAPACITY);
      tablesByNode[node.getIndex()] = table;
      nodesWithTables.set(node.getIndex());
    }
    return table;
  }

  /**
   * Returns the steps over the relay edges of {@code node}, by their indexes among all its edges.
   */
  StepTable getSteps(CompiledGraph.Node node) {
    StepTable steps = stepsByNode[node.getIndex()];
    if (steps == null) {
      @Nullable Transition[] transitions = new Transition[node.getEdges().size()];
      for (int index = 0; index < transitions.length; index++) {
        CompiledGraph.Edge edge = node.getEdges().get(index);
        transitions[index] = edge.kind() == CompiledGraph.Kind.RELAY ? edge.transition() : null;
      }
      steps = new StepTable(getTable(node), transitions);
      stepsByNode[node.getIndex()] = steps;
    }
    return steps;
  }

  /** Returns the index of {@code edge} among those of its target. */
  @SuppressWarnings("ReferenceEquality") // A graph has one instance of each edge.
  static int findEdgeIndex(CompiledGraph.Edge edge) {
    int index = 0;
    while (edge.target().getEdges().get(index) != edge) {
      index++;
    }
    return index;
  }

  /**
   * Returns the goals that {@code reader} gives for {@code node}. Those of a node with many edges
   * outlast {@link #discardTables}, since the last step at each of its neighbours needs them.
   */
  public RestoredGoals getRestoredGoals(CompiledGraph.Node node, Supplier<NodeGoals> reader) {
    RestoredGoals restored = restoredGoals.get(node);
    if (restored == null) {
      NodeGoals goals = reader.get();
      FeatureTable table =
          new FeatureTable(
              projections, graph.getPeer(node.getPeerIndex()).getFactors(), NODE_CAPACITY);
      restored = new RestoredGoals(goals, table, goals.restoreGoals(table));
      if (node.getEdges().size() >= MIN_RETAINED_EDGE_COUNT) {
        restoredGoals.put(node, restored);
      }
    }
    return restored;
  }

  public Workspace getWorkspace() {
    return workspace;
  }

  public GoalUnfolder getUnfolder() {
    return unfolder;
  }

  public GoalContainment getContainment() {
    return containment;
  }

  /** Returns the same empty list each time. */
  public List<int[]> clearResults() {
    results.clear();
    return results;
  }
}
