package org.peerquery.rewrite;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.MappingPath;
import org.peerquery.record.RecordPlan;
import org.peerquery.rewrite.SubqueryBuilder.Origin;
import org.peerquery.rewrite.feature.ColumnSelection;
import org.peerquery.rewrite.feature.FeatureTable;
import org.peerquery.rewrite.feature.NodeGoals;
import org.peerquery.rewrite.feature.RecordGoals;
import org.peerquery.rewrite.feature.StepTable;
import org.peerquery.rewrite.graph.CompiledGraph;
import org.peerquery.rewrite.graph.CompiledPeer;
import org.peerquery.rewrite.search.SearchContext;
import org.peerquery.rewrite.search.SearchTrace;

/**
 * Makes a search's goals at one member run on its records. A goal of plain factors runs as it is,
 * and only the others are unfolded to the stored rows. See journal/last-step.md. Used once.
 */
final class RecordPlanner {
  private final SearchTrace trace;
  private final CompiledPeer peer;
  private final SearchContext context;
  private final List<Origin> origins;
  private final RecordGoals goals;

  // Created for the first goal that needs them.
  private @Nullable FeatureTable arrivals;
  private @Nullable StepTable storedSteps;
  private @Nullable FeatureTable stored;

  /** Keeps the compiler from removing the reads that prefetch. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchedSum;

  RecordPlanner(SearchTrace trace, int peerIndex, SearchContext context) {
    this.trace = trace;
    this.context = context;
    peer = trace.getGraph().getPeer(peerIndex);
    origins = SubqueryBuilder.listOrigins(trace, peerIndex);
    goals = new RecordGoals(peer);
  }

  /**
   * Returns null if a goal meets a limit or cannot run on records, and if there is no goal.
   *
   * @param selection null unless the trace is that of a wider goal
   */
  @Nullable RecordPlan createPlan(
      @Nullable ColumnSelection selection, int columnCount, BitSet strictColumns) {
    for (int index = 0; index < origins.size(); index++) {
      Origin origin = origins.get(index);
      Supplier<NodeGoals> reader =
          () -> origin.readGoals(trace, trace.listGoalIndexes(origin.node()), selection, context);
      CompiledGraph.Edge edge = origin.edge();
      if (edge == null
          ? !addOwnGoals(reader.get(), index)
          : !addEdgeGoals(context.getRestoredGoals(origin.node(), reader), edge, index)) {
        return null;
      }
    }
    return goals.isEmpty()
        ? null
        : goals.createPlan(columnCount, strictColumns, createPathFunction(trace, origins));
  }

  /** The result, which a cached plan retains, does not refer to this planner. */
  private static IntFunction<MappingPath> createPathFunction(
      SearchTrace trace, List<Origin> origins) {
    return label -> origins.get(label % origins.size()).getPath(trace, label / origins.size());
  }

  private int createLabel(NodeGoals inputs, int goalIndex, int originIndex) {
    return inputs.getSource(goalIndex) * origins.size() + originIndex;
  }

  private boolean addOwnGoals(NodeGoals inputs, int originIndex) {
    boolean isComplete = inputs.findSkippedSource() == NodeGoals.NONE;
    for (int index = 0; index < inputs.getSize() && isComplete; index++) {
      int label = createLabel(inputs, index, originIndex);
      isComplete =
          goals.addPlainGoal(inputs, index, label, context.getWorkspace())
              || addUnfoldings(inputs.restoreGoal(index, getArrivals()), label);
    }
    return isComplete;
  }

  private boolean addEdgeGoals(
      SearchContext.RestoredGoals inputs, CompiledGraph.Edge edge, int originIndex) {
    boolean isComplete = inputs.source().findSkippedSource() == NodeGoals.NONE;
    StepTable steps = StepTable.createBesideRelays(inputs.table(), edge.transition());
    prefetchedSum += inputs.goals().length == 0 ? 0 : steps.prefetchAllEntries();
    for (int index = 0; index < inputs.goals().length && isComplete; index++) {
      isComplete =
          followEdge(
              inputs.goals()[index], steps, createLabel(inputs.source(), index, originIndex));
    }
    return isComplete;
  }

  private boolean followEdge(int[] goal, StepTable edgeSteps, int label) {
    List<int[]> results = new ArrayList<>(0);
    boolean isComplete =
        context.getUnfolder().unfoldGoal(goal, edgeSteps, 0, getArrivals(), results);
    for (int index = 0; index < results.size() && isComplete; index++) {
      isComplete =
          goals.addGoal(getArrivals(), results.get(index), label, context.getWorkspace())
              || addUnfoldings(results.get(index), label);
    }
    return isComplete;
  }

  /** {@code goal} is over {@link #getArrivals}. */
  private boolean addUnfoldings(int[] goal, int label) {
    if (stored == null || storedSteps == null) {
      stored = context.createTable(peer.getStoredFactors());
      storedSteps = new StepTable(getArrivals(), peer.getStoredTransition());
    }
    List<int[]> results = context.clearResults();
    boolean isComplete = context.getUnfolder().unfoldGoal(goal, storedSteps, 0, stored, results);
    for (int index = 0; index < results.size() && isComplete; index++) {
      isComplete = goals.addGoal(stored, results.get(index), label, context.getWorkspace());
    }
    return isComplete;
  }

  private FeatureTable getArrivals() {
    if (arrivals == null) {
      arrivals = context.createTable(peer.getFactors());
    }
    return arrivals;
  }
}
