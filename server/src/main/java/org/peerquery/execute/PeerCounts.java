package org.peerquery.execute;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Output;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.logic.Selection;
import org.peerquery.logic.Term;
import org.peerquery.model.Aggregation;
import org.peerquery.model.Records;
import org.peerquery.model.Row;
import org.peerquery.rewrite.GoalPlan;
import org.peerquery.rewrite.JoinPlan;
import org.peerquery.rewrite.QueryPlan;

/**
 * Lets each peer count and aggregate its own records, so that it sends a row for each group and not
 * for each record.
 *
 * <p>The sum is exact if one result holds all rows of a record. The plan must therefore be one root
 * goal, which has one subquery for each peer. And each peer must have counted only records that it
 * stores, which the origins in its result show. A relayed row of a code table fails that test.
 */
record PeerCounts(GoalPlan goalPlan, JoinPlan join, Selection.Count count) {
  /** Returns null if the coordinator needs the rows. */
  static @Nullable PeerCounts planCounts(QueryPlan plan, Aggregation aggregation) {
    if (plan.joins().size() != 1 || plan.joins().getFirst().components().size() != 1) {
      return null;
    }
    JoinPlan join = plan.joins().getFirst();
    JoinPlan.Component component = join.components().getFirst();
    GoalPlan goalPlan = Objects.requireNonNull(plan.goalPlans().get(component.root()));
    if (!goalPlan.derivations().isEmpty()
        || !join.constraints().stream().allMatch(PeerCounts::isFilter)) {
      return null;
    }
    List<Integer> columns = new ArrayList<>();
    for (int column = 0; column <= aggregation.getRecordColumn(); column++) {
      columns.add(findGoalColumn(join, column));
    }
    List<Aggregation.Output> aggregates = new ArrayList<>();
    for (Aggregation.Output output : aggregation.listValueAggregates()) {
      aggregates.add(
          new Aggregation.Output(output.function(), findGoalColumn(join, output.column())));
    }
    if (columns.contains(-1) || aggregates.stream().anyMatch(output -> output.column() < 0)) {
      return null;
    }
    int recordColumn = columns.removeLast();
    return new PeerCounts(goalPlan, join, new Selection.Count(columns, recordColumn, aggregates));
  }

  /** Returns the root goal's column that {@code inputColumn} copies, or -1. */
  private static int findGoalColumn(JoinPlan join, int inputColumn) {
    Output output = JoinState.findOutput(join, inputColumn);
    return output == null || output.getCopiedVariable() == Output.COMPUTED
        ? -1
        : join.components().getFirst().variables().indexOf(output.getCopiedVariable());
  }

  /**
   * Adds the peers' counts to {@code aggregator} and returns true, unless they may overlap.
   *
   * @param isOutdated selects the peers that compute no count, and send their rows instead
   * @param rowEvaluator returns the query's input rows under another plan of the root goal
   */
  boolean collectCounts(
      Execution execution,
      Aggregator aggregator,
      Predicate<String> isOutdated,
      Function<GoalPlan, List<SourcedRow>> rowEvaluator) {
    Filters filters =
        JoinState.startJoin(execution, join, Filters.NONE).getFilters(join.components().getFirst());
    Map<Boolean, List<PeerSubquery>> subqueriesByOutdated =
        goalPlan.subqueries().stream()
            .collect(Collectors.partitioningBy(subquery -> isOutdated.test(subquery.peer())));
    List<PeerSubquery> uncountedSubqueries = subqueriesByOutdated.getOrDefault(true, List.of());
    // The dispatcher recognizes a cached plan by its list instance.
    List<PeerSubquery> countedSubqueries =
        uncountedSubqueries.isEmpty()
            ? goalPlan.subqueries()
            : subqueriesByOutdated.getOrDefault(false, List.of());
    SourcedRows counts = new SourcedRows();
    execution.awaitFuture(
        RowFetch.fetchCounts(execution, countedSubqueries, filters, count, counts));
    Set<String> countedPeers = new HashSet<>();
    for (Map.Entry<Row, BitSet> entry : counts.getEntries()) {
      List<String> senders = execution.listPeers(entry.getValue());
      if (!isOwnCount(entry.getKey(), senders)) {
        return false;
      }
      countedPeers.addAll(senders);
    }
    // A complete result includes the peer's code rows. A link or a stopped peer sends no result.
    List<GoalPlan.CodeGoal> uncountedGoals = new ArrayList<>();
    for (GoalPlan.CodeGoal codeGoal : goalPlan.codeGoals()) {
      if (!countedPeers.contains(codeGoal.peer())) {
        uncountedGoals.add(codeGoal);
      } else if (execution.getUnreached().containsKey(codeGoal.peer())) {
        return false;
      }
    }
    if (!uncountedGoals.isEmpty() || !uncountedSubqueries.isEmpty()) {
      List<SourcedRow> uncountedRows =
          rowEvaluator.apply(
              new GoalPlan(
                  uncountedSubqueries,
                  List.of(),
                  List.of(),
                  List.of(),
                  goalPlan.statistics(),
                  uncountedGoals));
      if (!uncountedRows.stream()
          .allMatch(row -> aggregator.hasUncountedRecord(row, countedPeers))) {
        return false;
      }
      aggregator.addRows(uncountedRows, execution::checkAnswerDeadline);
    }
    counts.getEntries().forEach(entry -> aggregator.addCount(entry.getKey(), entry.getValue()));
    return true;
  }

  private boolean isOwnCount(Row row, List<String> senders) {
    int originColumn = count.groupColumns().size();
    return senders.size() == 1
        && row.size() == originColumn + 2 + count.aggregates().size()
        && row.get(originColumn) instanceof String origin
        && origin.startsWith(Records.formatPrefix(senders.getFirst()))
        && row.get(originColumn + 1) instanceof Long;
  }

  private static boolean isFilter(Constraint constraint) {
    return constraint instanceof Constraint.Member member && member.term() instanceof Term.Variable;
  }
}
