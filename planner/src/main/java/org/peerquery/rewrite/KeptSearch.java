package org.peerquery.rewrite;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.OutputSources;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.logic.Selection;
import org.peerquery.model.Deadline;
import org.peerquery.model.MappingPath;
import org.peerquery.model.UnreachedReason;
import org.peerquery.record.RecordPlan;
import org.peerquery.rewrite.factor.CellSource;
import org.peerquery.rewrite.factor.Factor;
import org.peerquery.rewrite.feature.ColumnSelection;
import org.peerquery.rewrite.feature.FeatureTable;
import org.peerquery.rewrite.feature.NodeGoals;
import org.peerquery.rewrite.graph.CompiledGraph;
import org.peerquery.rewrite.graph.Transition;
import org.peerquery.rewrite.search.RewritingSearch;
import org.peerquery.rewrite.search.SearchContext;
import org.peerquery.rewrite.search.SearchTrace;
import org.peerquery.rewrite.term.WorkMeter;

/**
 * What a plan keeps of its search. It takes the last step, to a peer's stored rows, when a query
 * first needs that, and the plan for another graph version starts from it. Thread-safe once its
 * plan is published.
 */
final class KeptSearch implements LazySubquery.Screen {
  /** Bounds a step that is taken on demand, and whose result all later queries share. */
  private static final long STEP_TIMEOUT_MILLIS = 5_000;

  /** The estimated heap use for each peer, with its witness path, its sources and its stops. */
  private static final int BYTES_PER_PEER = 200;

  private final SearchTrace trace;
  private final int columnCount;
  private final BitSet strictColumns;

  /** Null unless the trace is that of a wider goal. */
  private final @Nullable ColumnSelection selection;

  /** By peer index, the subqueries that follow from the trace alone. */
  private final @Nullable PeerSubquery[] subqueries;

  /** By column and peer index, the result of {@link SourceFinder#findSources}. */
  private final Map<Integer, List<@Nullable List<CellSource>>> sourcesByColumn =
      new ConcurrentHashMap<>(2);

  /** The same for the reused subqueries, until a query filters the column. */
  private final Map<Integer, List<@Nullable List<CellSource>>> reusedSources =
      new ConcurrentHashMap<>(0);

  private final ContextSlot contextSlot = new ContextSlot();

  private final Set<String> lateLimitedPeers = ConcurrentHashMap.newKeySet(0);
  private final AtomicLong memberBytes = new AtomicLong();
  private volatile Runnable growthListener = () -> {};
  private boolean isRepairable;
  private boolean isExhaustive;
  private boolean hasPlannedLimit;

  KeptSearch(SearchTrace trace, int columnCount, BitSet strictColumns) {
    this(trace, columnCount, strictColumns, null);
  }

  private KeptSearch(
      SearchTrace trace,
      int columnCount,
      BitSet strictColumns,
      @Nullable ColumnSelection selection) {
    this.selection = selection;
    this.trace = trace;
    this.columnCount = columnCount;
    this.strictColumns = strictColumns;
    subqueries = new PeerSubquery[trace.getGraph().getPeerCount()];
  }

  /** Returns the search of a narrower goal, which serves only for {@link #findStoredGoals}. */
  KeptSearch selectColumns(ColumnSelection narrower) {
    return new KeptSearch(trace, narrower.getColumnCount(), narrower.getStrictColumns(), narrower);
  }

  SearchTrace getTrace() {
    return trace;
  }

  BitSet getStrictColumns() {
    return strictColumns;
  }

  void setRepairable(boolean repairable) {
    isRepairable = repairable;
  }

  boolean isRepairable() {
    return isRepairable && lateLimitedPeers.isEmpty();
  }

  void setExhaustive(boolean exhaustive) {
    isExhaustive = exhaustive;
  }

  /** Returns whether no limit had left out a goal when the plan was published. */
  boolean isExhaustive() {
    return isExhaustive;
  }

  /**
   * Returns the gaps that broken mappings leave in a result of {@link #selectColumns}, or null if
   * finding them times out.
   */
  @Nullable PlanGaps findLayoutGaps() {
    PlanGaps gaps = new PlanGaps(trace.getGraph());
    if (trace.getGraph().getGraph().brokenMappings().isEmpty()) {
      return gaps;
    }
    SearchContext context = acquireContext();
    try {
      for (CompiledGraph.Edge edge : trace.getGraph().getEdges()) {
        if (edge.kind() == CompiledGraph.Kind.BROKEN) {
          addLayoutGaps(edge, context, gaps);
        }
      }
    } catch (WorkMeter.DeadlineException e) {
      return null;
    }
    contextSlot.putContext(context);
    return gaps;
  }

  /** Adds a gap for each goal that the broken rules of {@code edge} could give a row. */
  private void addLayoutGaps(CompiledGraph.Edge edge, SearchContext context, PlanGaps gaps) {
    SubqueryBuilder.Origin origin = new SubqueryBuilder.Origin(edge.target(), edge);
    FeatureTable table = context.getTable(edge.target());
    List<Integer> goalIndexes =
        Arrays.stream(trace.listGoalIndexes(edge.target()))
            .filter(goalIndex -> trace.isKept(trace.getEntry(edge.target(), goalIndex)))
            .boxed()
            .sorted(Comparator.comparingInt(goalIndex -> origin.getDepth(trace, goalIndex)))
            .toList();
    for (int goalIndex : goalIndexes) {
      NodeGoals goals = origin.readGoals(trace, new int[] {goalIndex}, selection, context);
      goals.removeUnreadSlots(context.getWorkspace());
      if (goals.findSkippedSource() != NodeGoals.NONE
          || Arrays.stream(goals.restoreGoals(table))
              .anyMatch(
                  goal ->
                      RewritingSearch.readsAffectedTable(
                          trace.getGraph(), table.toFactoredGoal(goal), edge))) {
        gaps.addGap(
            edge.source().getPeerIndex(),
            origin.getPath(trace, goalIndex),
            UnreachedReason.LAYOUT_CHANGED);
      }
    }
  }

  /** See {@link GoalPlan#lateLimitedPeers}. */
  Set<String> getLateLimitedPeers() {
    return Collections.unmodifiableSet(lateLimitedPeers);
  }

  /** Records that a subquery met a limit before the plan was published. */
  void recordLimitedPeer() {
    hasPlannedLimit = true;
  }

  boolean hasLimitedPeer() {
    return hasPlannedLimit || !lateLimitedPeers.isEmpty();
  }

  /** {@code goals} are those of {@link SubqueryBuilder#addKeptGoals}, or null to defer that. */
  PeerSubquery addSubquery(
      int peerIndex, MappingPath witnessPath, SubqueryBuilder.@Nullable StoredGoals goals) {
    return addSubquery(peerIndex, witnessPath, new LazySubquery(this, this, peerIndex, goals));
  }

  private PeerSubquery addSubquery(int peerIndex, MappingPath witnessPath, LazySubquery body) {
    PeerSubquery subquery =
        new PeerSubquery(getPeerName(peerIndex), body, body.getPaths(), witnessPath);
    subqueries[peerIndex] = subquery;
    return subquery;
  }

  /** Returns a subquery whose {@code goals} do not follow from the trace alone. */
  PeerSubquery createUnscreenedSubquery(int peerIndex, SubqueryBuilder.StoredGoals goals) {
    return new PeerSubquery(
        getPeerName(peerIndex), new LazySubquery(this, this, peerIndex, goals), goals.paths());
  }

  /**
   * Adds and returns the peer's subquery in {@code earlier}, if the same edges lead to its stored
   * rows. The goals at their targets and at the peer must be the same.
   */
  @SuppressWarnings("ReferenceEquality") // Graph versions share what has not changed.
  @Nullable PeerSubquery reuseSubquery(int peerIndex, KeptSearch earlier) {
    CompiledGraph graph = trace.getGraph();
    CompiledGraph earlierGraph = earlier.trace.getGraph();
    int earlierIndex = earlierGraph.findPeerIndex(getPeerName(peerIndex));
    PeerSubquery subquery = earlierIndex < 0 ? null : earlier.subqueries[earlierIndex];
    if (subquery == null
        || graph.getPeer(peerIndex) != earlierGraph.getPeer(earlierIndex)
        || !listStoredTransitions(graph, peerIndex)
            .equals(listStoredTransitions(earlierGraph, earlierIndex))) {
      return null;
    }
    LazySubquery body = ((LazySubquery) subquery.body()).moveToSearch(this, peerIndex);
    if (body == null) {
      return null;
    }
    BiConsumer<Integer, List<@Nullable List<CellSource>>> copier =
        (column, sources) ->
            reusedSources
                .computeIfAbsent(column, _ -> createSourceList())
                .set(peerIndex, sources.get(earlierIndex));
    earlier.reusedSources.forEach(copier);
    earlier.sourcesByColumn.forEach(copier);
    return addSubquery(peerIndex, subquery.getWitnessPath(), body);
  }

  private List<@Nullable List<CellSource>> createSourceList() {
    return new ArrayList<>(Collections.nCopies(subqueries.length, null));
  }

  private static List<@Nullable Transition> listStoredTransitions(
      CompiledGraph graph, int peerIndex) {
    List<@Nullable Transition> transitions = new ArrayList<>();
    for (CompiledGraph.Edge edge : graph.getStoredOnlyEdges(peerIndex)) {
      transitions.add(edge.transition());
    }
    return transitions;
  }

  /**
   * If the result is incomplete, the peer is among the {@link #getLateLimitedPeers} from now on.
   */
  SubqueryBuilder.StoredGoals findStoredGoals(int peerIndex) {
    SearchContext context = acquireContext();
    SubqueryBuilder builder = new SubqueryBuilder(trace, peerIndex, context);
    if (selection != null) {
      builder.selectColumns(selection);
    }
    try {
      var _ =
          context.callMetered(
              () -> {
                builder.addKeptGoals();
                if (selection != null && builder.needsCodeTableGoals()) {
                  builder.addCodeTableGoals(null);
                }
                return builder;
              });
    } catch (WorkMeter.DeadlineException e) {
      builder.skipGoals();
    }
    SubqueryBuilder.StoredGoals goals = builder.listGoals();
    if (goals.isComplete()) {
      contextSlot.putContext(context);
    } else {
      lateLimitedPeers.add(getPeerName(peerIndex));
    }
    recordGoals(goals.paths().size());
    return goals;
  }

  /** See {@link RecordPlanner#createPlan}. */
  @Nullable RecordPlan planRecords(int peerIndex) {
    SearchContext context = acquireContext();
    RecordPlanner planner = new RecordPlanner(trace, peerIndex, context);
    try {
      RecordPlan plan =
          context
              .callMetered(
                  () ->
                      Optional.ofNullable(
                          planner.createPlan(selection, columnCount, strictColumns)))
              .orElse(null);
      contextSlot.putContext(context);
      return plan;
    } catch (WorkMeter.DeadlineException e) {
      return null;
    }
  }

  int getColumnCount() {
    return columnCount;
  }

  @Override
  public boolean excludesFilters(
      int peerIndex, List<Selection.Filter> filters, OutputSources.SourceTest test) {
    for (Selection.Filter filter :
        subqueries[peerIndex] == null ? List.<Selection.Filter>of() : filters) {
      if (filter.domain().isEmpty() || excludesFilter(peerIndex, filter, test)) {
        return true;
      }
    }
    return false;
  }

  private boolean excludesFilter(
      int peerIndex, Selection.Filter filter, OutputSources.SourceTest test) {
    List<@Nullable List<CellSource>> known = sourcesByColumn.get(filter.column());
    List<CellSource> sources =
        (known != null
                ? known
                : sourcesByColumn.computeIfAbsent(filter.column(), this::findSources))
            .get(peerIndex);
    if (sources == null) {
      return false;
    }
    for (CellSource source : sources) {
      if (!source.excludesDomain(filter.domain(), test)) {
        return false;
      }
    }
    return true;
  }

  private List<@Nullable List<CellSource>> findSources(int column) {
    SearchContext context = acquireContext();
    SourceFinder finder = new SourceFinder(trace, column, context);
    List<@Nullable List<CellSource>> reused = reusedSources.remove(column);
    List<@Nullable List<CellSource>> sources =
        reused == null ? createSourceList() : new ArrayList<>(reused);
    try {
      return context.callMetered(
          () -> {
            for (int peerIndex = 0; peerIndex < subqueries.length; peerIndex++) {
              if (subqueries[peerIndex] != null && sources.get(peerIndex) == null) {
                sources.set(peerIndex, finder.findSources(peerIndex));
              }
            }
            contextSlot.putContext(context);
            return sources;
          });
    } catch (WorkMeter.DeadlineException e) {
      // The remaining peers are screened by their goals.
      return sources;
    }
  }

  /**
   * Returns whether an edge to stored rows alone gives its source, which no relay reaches, a goal.
   */
  boolean passesGoal(CompiledGraph.Edge edge) {
    int source = edge.source().getPeerIndex();
    boolean hasSubquery = subqueries[source] != null;
    if (hasSubquery
        ? SubqueryBuilder.listOrigins(trace, source).size() == 1
        : !hasLimitedPeer()
            && !trace.getGraph().getGraph().departedPeers().contains(getPeerName(source))) {
      return hasSubquery;
    }
    SearchContext context = acquireContext();
    try {
      boolean passes = new SubqueryBuilder(trace, source, context).passesGoal(edge);
      contextSlot.putContext(context);
      return passes;
    } catch (WorkMeter.DeadlineException e) {
      return true;
    }
  }

  /**
   * Lists the factors of the goal of a trace entry at the peer of {@code node}. A repair can have
   * moved a root entry to another node of that peer.
   */
  List<Factor> listFactors(int entry, CompiledGraph.Node node) {
    return trace
        .getGoals()
        .listFactors(
            trace.getGoalPosition(entry),
            trace.getGraph().getPeer(node.getPeerIndex()).getFactors());
  }

  /** A context whose work was aborted must not go back to {@link #contextSlot}. */
  private SearchContext acquireContext() {
    Deadline deadline = Deadline.afterMillis(STEP_TIMEOUT_MILLIS);
    SearchContext context = contextSlot.takeContext();
    if (context == null) {
      return new SearchContext(trace.getGraph(), columnCount, strictColumns, deadline);
    }
    context.setAbortDeadline(deadline);
    return context;
  }

  private String getPeerName(int peerIndex) {
    return trace.getGraph().getPeer(peerIndex).getName();
  }

  /** Runs {@code listener} each time that the size of the members' goals has about doubled. */
  void setGrowthListener(Runnable listener) {
    growthListener = listener;
  }

  /** Records that the plan holds {@code count} further goals over stored rows. */
  void recordGoals(int count) {
    recordBytes((long) PlanCache.BYTES_PER_GOAL * count);
  }

  void recordBytes(long byteCount) {
    long oldCount = memberBytes.getAndAdd(byteCount);
    if (Long.highestOneBit(oldCount + byteCount) != Long.highestOneBit(oldCount)) {
      growthListener.run();
    }
  }

  /** Counts the members' goals halfway to the next call of the growth listener. */
  long estimateBytes() {
    return (selection == null ? trace.estimateBytes() : 0)
        + (long) BYTES_PER_PEER * subqueries.length
        + 3 * Long.highestOneBit(memberBytes.get()) / 2;
  }
}
