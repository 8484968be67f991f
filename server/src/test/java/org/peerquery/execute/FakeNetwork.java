package org.peerquery.execute;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerquery.dispatch.Dispatcher;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Domain;
import org.peerquery.logic.EncodedSubquery;
import org.peerquery.logic.Goal;
import org.peerquery.logic.GoalCodec;
import org.peerquery.logic.Output;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.logic.RowOrder;
import org.peerquery.logic.Selection;
import org.peerquery.logic.Subquery;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.logic.Term;
import org.peerquery.model.Deadline;
import org.peerquery.model.MappingPath;
import org.peerquery.model.Query;
import org.peerquery.model.Row;
import org.peerquery.model.SortKey;
import org.peerquery.model.UnreachedReason;
import org.peerquery.rewrite.GoalPlan;
import org.peerquery.rewrite.JoinPlan;
import org.peerquery.rewrite.QueryPlan;
import org.peerquery.rewrite.RootGoal;

/** Root goals with given rows on each peer, and a dispatcher that applies selections to them. */
final class FakeNetwork implements Dispatcher {
  private static final Goal ANY_GOAL =
      new Goal(0, 0, new Conjunction(List.of(), List.of(), List.of()), List.of());

  final Map<String, UnreachedReason> failures = new HashMap<>();

  /** Peers that reply only when their deadline passes. */
  final Set<String> stalledPeers = new HashSet<>();

  final List<Selection> selections = new ArrayList<>();
  int shippedRowCount;
  long overflowCount;

  private final Map<RootGoal, GoalPlan> goalPlans = new LinkedHashMap<>();
  private final Map<RootGoal, Map<String, List<Row>>> rowsByRoot = new HashMap<>();
  private final Map<EncodedSubquery, List<Row>> rowsBySubquery = new HashMap<>();

  static Row createRow(@Nullable Object... cells) {
    return new Row(cells);
  }

  static JoinPlan.Component createComponent(RootGoal root, Integer... variables) {
    return new JoinPlan.Component(root, List.of(variables));
  }

  static JoinPlan createJoin(
      List<JoinPlan.Component> components, List<Constraint> constraints, int... outputVariables) {
    int variableCount =
        1
            + components.stream()
                .flatMap(component -> component.variables().stream())
                .max(Comparator.naturalOrder())
                .orElse(0);
    List<Output> outputs =
        IntStream.range(0, outputVariables.length)
            .mapToObj(
                column -> new Output(column, new Term.Variable(outputVariables[column]), List.of()))
            .toList();
    return new JoinPlan(variableCount, outputVariables.length, components, constraints, outputs);
  }

  static Constraint createFilter(int variable, Object... values) {
    return new Constraint.Member(new Term.Variable(variable), Domain.ofPoints(List.of(values)));
  }

  static Query createQuery(List<SortKey> order, OptionalLong limit, long offset) {
    return new Query(List.of(), List.of(), order, limit, offset);
  }

  static GoalPlan createGoalPlan(List<PeerSubquery> subqueries) {
    return new GoalPlan(subqueries, List.of(), List.of(), List.of(), new GoalPlan.Statistics(0, 0));
  }

  RootGoal addRoot(int columnCount, Map<String, List<Row>> rowsByPeer) {
    RootGoal root =
        new RootGoal(
            "asker",
            new Goal(
                columnCount,
                columnCount,
                new Conjunction(
                    List.of(
                        new Atom(
                            goalPlans.size(), IntStream.range(0, columnCount).toArray(), false)),
                    List.of(),
                    IntStream.range(0, columnCount)
                        .mapToObj(
                            column -> new Output(column, new Term.Variable(column), List.of()))
                        .toList()),
                List.of()));
    List<PeerSubquery> subqueries = new ArrayList<>();
    new TreeMap<>(rowsByPeer)
        .forEach(
            (peer, rows) -> {
              // The layout fingerprint tells the subqueries apart.
              EncodedSubquery subquery =
                  GoalCodec.encodeSubquery(new Subquery(rowsBySubquery.size(), List.of(ANY_GOAL)));
              rowsBySubquery.put(subquery, rows);
              subqueries.add(
                  new PeerSubquery(
                      peer,
                      subquery,
                      List.of(
                          new MappingPath.Step(MappingPath.Empty.INSTANCE, "from_" + peer, peer))));
            });
    rowsByRoot.put(root, rowsByPeer);
    goalPlans.put(root, createGoalPlan(subqueries));
    return root;
  }

  void addDerivation(RootGoal root, JoinPlan join) {
    GoalPlan plan = getGoalPlan(root);
    List<GoalPlan.Derivation> derivations = new ArrayList<>(plan.derivations());
    derivations.add(
        new GoalPlan.Derivation(
            new MappingPath.Step(MappingPath.Empty.INSTANCE, "derive", "asker"), join));
    goalPlans.put(
        root,
        new GoalPlan(plan.subqueries(), derivations, List.of(), List.of(), plan.statistics()));
  }

  GoalPlan getGoalPlan(RootGoal root) {
    return Objects.requireNonNull(goalPlans.get(root));
  }

  Map<String, List<Row>> getRows(RootGoal root) {
    return Objects.requireNonNull(rowsByRoot.get(root));
  }

  QueryPlan createPlan(List<JoinPlan> joins) {
    Map<RootGoal, GoalPlan> used = new LinkedHashMap<>();
    RootUse.listUses(new QueryPlan(joins, goalPlans))
        .forEach(use -> used.put(use.root(), use.plan()));
    return new QueryPlan(joins, used);
  }

  private CompletableFuture<List<SubqueryResult>> evaluateSubqueries(
      List<PeerSubquery> subqueries, Selection selection, Deadline deadline) {
    selections.add(selection);
    List<SubqueryResult> results =
        subqueries.stream().map(subquery -> evaluateSubquery(subquery, selection)).toList();
    overflowCount +=
        results.stream().filter(result -> result.failure() == UnreachedReason.ROW_LIMIT).count();
    shippedRowCount += results.stream().mapToInt(result -> result.rows().size()).sum();
    return subqueries.stream().anyMatch(subquery -> stalledPeers.contains(subquery.peer()))
        ? new CompletableFuture<List<SubqueryResult>>()
            .completeOnTimeout(results, deadline.getRemainingMillis(), TimeUnit.MILLISECONDS)
        : CompletableFuture.completedFuture(results);
  }

  @Override
  public CompletableFuture<List<SubqueryResult>> dispatchSubqueries(
      String asker,
      List<PeerSubquery> subqueries,
      Selection selection,
      Deadline deadline,
      ProgressListener listener) {
    subqueries.stream()
        .filter(
            subquery ->
                evaluateSubquery(subquery, selection).failure() == UnreachedReason.ROW_LIMIT)
        .forEach(listener::handleOverflow);
    return evaluateSubqueries(subqueries, selection, deadline);
  }

  private SubqueryResult evaluateSubquery(PeerSubquery subquery, Selection selection) {
    UnreachedReason failure =
        stalledPeers.contains(subquery.peer())
            ? UnreachedReason.TIMEOUT
            : failures.get(subquery.peer());
    if (failure != null) {
      return SubqueryResult.ofFailure(failure);
    }
    Selection.Page page = selection.page();
    RowOrder order = new RowOrder(page == null ? List.of() : page.order());
    Row after = page == null ? null : page.after();
    List<Row> rows =
        Objects.requireNonNull(rowsBySubquery.get(subquery.subquery())).stream()
            .filter(
                row ->
                    selection.filters().stream()
                        .allMatch(filter -> filter.domain().contains(row.get(filter.column()))))
            .filter(row -> after == null || order.compare(row, after) > 0)
            .distinct()
            .sorted(order)
            .toList();
    boolean hasMore = rows.size() > selection.rowLimit();
    return new SubqueryResult(
        hasMore ? rows.subList(0, selection.isProbe() ? 0 : selection.rowLimit()) : rows,
        hasMore && page != null,
        hasMore && page == null ? UnreachedReason.ROW_LIMIT : null);
  }
}
