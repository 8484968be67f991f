package org.peerquery.execute;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerquery.chase.ChaseCache;
import org.peerquery.chase.ChaseRegion;
import org.peerquery.chase.GoalMatcher;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Goal;
import org.peerquery.logic.GoalCodec;
import org.peerquery.logic.Output;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.logic.Selection;
import org.peerquery.logic.Subquery;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.logic.Term;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Layout;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.QueryBudget;
import org.peerquery.model.Records;
import org.peerquery.model.Row;
import org.peerquery.model.UnreachedReason;
import org.peerquery.model.ValueFunction;
import org.peerquery.reference.OriginChase;
import org.peerquery.rewrite.GoalPlan;
import org.peerquery.rewrite.QueryPlan;
import org.peerquery.rewrite.RootGoal;
import org.peerquery.rewrite.term.Goals;

/**
 * Supplies the rows of one attempt at a query that no subquery does. Confined to the query's
 * thread.
 *
 * <p>Where rewriting reached a limit, it reads each limited peer's stored rows, moves them along
 * the mappings to a fixpoint, and matches the root goal on what arrives. Such a peer needs no
 * subquery and is covered. One that is too large for this keeps its subquery, and stays {@code
 * rewriting_limit}.
 */
final class ChaseFallback {
  /** A limited peer of one root goal. */
  private record Origin(RootGoal root, ChaseRegion region, String peer) {}

  private record PeerTable(String peer, int tableIndex, boolean hasRecords) {
    PeerTable(Origin origin, int tableIndex) {
      this(origin.peer(), tableIndex, origin.region().tracksRecords());
    }
  }

  private final QueryPlan plan;
  private final ChaseCache cache;
  private final List<Origin> origins = new ArrayList<>();
  private final Map<Origin, List<Row>> rowsByOrigin = new LinkedHashMap<>();

  /** Selects the peers that can be chased by {@code deadline}. */
  ChaseFallback(QueryPlan plan, ChaseCache cache, Deadline deadline) {
    this.plan = plan;
    this.cache = cache;
    MappingGraph graph = plan.graph();
    plan.goalPlans()
        .forEach(
            (root, goalPlan) -> {
              ChaseRegion region =
                  graph == null || goalPlan.unplanned().isEmpty()
                      ? null
                      : ChaseRegion.findRegion(graph, root);
              for (GoalPlan.UnplannedPeer limited : goalPlan.unplanned()) {
                if (region != null
                    && region.origins().contains(limited.peer())
                    && cache.canFinish(
                        region, limited.peer(), QueryBudget.createChaseDeadline(deadline))) {
                  origins.add(new Origin(root, region, limited.peer()));
                }
              }
            });
  }

  boolean hasOrigins() {
    return !origins.isEmpty();
  }

  /** Chases the selected peers, and returns the plan without those for which that succeeded. */
  QueryPlan chaseOrigins(Execution execution, Deadline answerDeadline) {
    if (origins.isEmpty()) {
      return plan;
    }
    Map<PeerTable, SubqueryResult> results = fetchTables(execution);
    Deadline deadline = QueryBudget.createChaseDeadline(answerDeadline);
    for (Origin origin : origins) {
      List<List<Row>> tables = collectTables(execution, origin, results);
      OriginChase chase =
          tables == null ? null : cache.getChase(origin.region(), origin.peer(), tables, deadline);
      RootGoal root = origin.root();
      List<Row> rows =
          chase == null
              ? null
              : GoalMatcher.matchGoal(
                  root.goal(),
                  chase.listInstances(root.peer()),
                  origin.peer().equals(root.peer()),
                  execution.getLimits().maxRowCount(),
                  deadline);
      if (rows != null) {
        rowsByOrigin.put(origin, rows);
      }
    }
    Map<RootGoal, GoalPlan> remaining = new LinkedHashMap<>(plan.goalPlans());
    remaining.replaceAll(this::removeChasedPeers);
    return new QueryPlan(plan.joins(), remaining, plan.exclusions(), plan.graph());
  }

  /**
   * Adds the chased rows, and those that follow from a layout's code rows while its peer is down or
   * has left.
   */
  void addRows(Execution execution, RootTables tables, Deadline deadline) {
    rowsByOrigin.forEach(
        (origin, rows) -> {
          RootTable table = tables.getTable(origin.root());
          table.addChasedPeer(origin.peer());
          addRows(execution, table, origin.peer(), rows);
        });
    MappingGraph graph = plan.graph();
    plan.goalPlans()
        .forEach(
            (root, goalPlan) -> {
              for (GoalPlan.CodeGoal codeGoal : goalPlan.codeGoals()) {
                List<Row> rows =
                    matchCodeGoal(execution, Objects.requireNonNull(graph), codeGoal, deadline);
                addRows(execution, tables.getTable(root), codeGoal.peer(), rows);
                if (codeGoal.equals(new GoalPlan.CodeGoal(root.peer(), root.goal()))) {
                  execution.getCodeRows().put(root, Set.copyOf(rows));
                }
              }
            });
  }

  /** Past a limit, a member's subquery still has the rows. A link has none. */
  private static List<Row> matchCodeGoal(
      Execution execution, MappingGraph graph, GoalPlan.CodeGoal codeGoal, Deadline deadline) {
    boolean isMember = !graph.departedPeers().contains(codeGoal.peer());
    List<Row> rows =
        GoalMatcher.matchGoal(
            codeGoal.goal(),
            List.of(OriginChase.createCodeTables(graph, codeGoal.peer())),
            /* startsWithStoredRows= */ isMember,
            execution.getLimits().maxRowCount(),
            deadline);
    if (rows == null && !isMember) {
      throw new PeerQueryException(
          deadline.isExpired() ? ErrorCode.DEADLINE_EXCEEDED : ErrorCode.TOO_LARGE,
          "joining the code tables of the link '"
              + codeGoal.peer()
              + "' exceeds timeout_ms or the row limit");
    }
    return Objects.requireNonNullElse(rows, List.of());
  }

  private static void addRows(Execution execution, RootTable table, String source, List<Row> rows) {
    execution.acceptResult(source, new SubqueryResult(rows, false, null), table.getDerivedRows());
  }

  private GoalPlan removeChasedPeers(RootGoal root, GoalPlan goalPlan) {
    Set<String> chased =
        rowsByOrigin.keySet().stream()
            .filter(origin -> origin.root().equals(root))
            .map(Origin::peer)
            .collect(Collectors.toSet());
    return chased.isEmpty()
        ? goalPlan
        : new GoalPlan(
            goalPlan.subqueries().stream()
                .filter(subquery -> !chased.contains(subquery.peer()))
                .toList(),
            goalPlan.derivations(),
            goalPlan.unplanned().stream()
                .filter(limited -> !chased.contains(limited.peer()))
                .toList(),
            goalPlan.warnings(),
            goalPlan.statistics(),
            goalPlan.codeGoals());
  }

  private Map<PeerTable, SubqueryResult> fetchTables(Execution execution) {
    Selection selection = Filters.NONE.createProbe(execution.getLimits().maxChasedRowCount());
    Map<PeerTable, SubqueryResult> results = new HashMap<>();
    Map<PeerTable, CompletableFuture<Void>> requests = new HashMap<>();
    for (Origin origin : origins) {
      Layout layout = origin.region().graph().getLayout(origin.peer());
      for (int tableIndex : findNeededTables(origin).stream().toArray()) {
        requests.computeIfAbsent(
            new PeerTable(origin, tableIndex),
            table ->
                execution
                    .dispatchSubqueries(List.of(createScan(table, layout)), selection)
                    .thenAccept(replies -> results.put(table, replies.getFirst())));
      }
    }
    execution.awaitFuture(Execution.combineFutures(List.copyOf(requests.values())));
    return results;
  }

  private static BitSet findNeededTables(Origin origin) {
    BitSet tables = origin.region().findMappedTables(origin.peer());
    if (origin.peer().equals(origin.root().peer())) {
      for (Conjunction part : Goals.listParts(origin.root().goal())) {
        part.atoms().forEach(atom -> tables.set(atom.getTableIndex()));
      }
    }
    return tables;
  }

  /**
   * Selects all columns, and then the record or a constant, without which a peer omits a row of
   * NULLs.
   */
  private static PeerSubquery createScan(PeerTable table, Layout layout) {
    int width = layout.tables().get(table.tableIndex()).columns().size();
    List<Output> outputs = new ArrayList<>();
    for (int column = 0; column < width; column++) {
      outputs.add(new Output(column, new Term.Variable(column)));
    }
    Term record =
        new Term.Call(
            new ValueFunction.FormatText(List.of(Records.formatPrefix(table.peer()), "")),
            List.of(new Term.Variable(width)));
    outputs.add(
        new Output(width, table.hasRecords() ? record : new Term.Constant(true), List.of()));
    int variableCount = table.hasRecords() ? width + 1 : width;
    Atom atom = new Atom(table.tableIndex(), IntStream.range(0, variableCount).toArray(), false);
    Goal goal =
        new Goal(
            variableCount,
            width + 1,
            new Conjunction(List.of(atom), List.of(), outputs),
            List.of());
    return new PeerSubquery(
        table.peer(),
        GoalCodec.encodeSubquery(new Subquery(layout.computeFingerprint(), List.of(goal)), layout),
        List.of());
  }

  /**
   * Returns the stored rows of {@code origin} by table, or null if a table did not arrive whole.
   */
  private @Nullable List<List<Row>> collectTables(
      Execution execution, Origin origin, Map<PeerTable, SubqueryResult> results) {
    List<List<Row>> tables = new ArrayList<>();
    BitSet needed = findNeededTables(origin);
    int tableCount = origin.region().graph().getLayout(origin.peer()).tables().size();
    for (int tableIndex = 0; tableIndex < tableCount; tableIndex++) {
      SubqueryResult result =
          needed.get(tableIndex)
              ? Objects.requireNonNull(results.get(new PeerTable(origin, tableIndex)))
              : SubqueryResult.EMPTY;
      UnreachedReason failure = result.failure();
      if (failure == UnreachedReason.ROW_LIMIT) {
        cache.recordOverflow(origin.region(), origin.peer());
        return null;
      }
      if (failure != null) {
        execution.markUnreached(origin.peer(), failure);
        return null;
      }
      tables.add(result.rows());
    }
    execution.admitRowCount(tables.stream().mapToInt(List::size).sum());
    return tables;
  }
}
