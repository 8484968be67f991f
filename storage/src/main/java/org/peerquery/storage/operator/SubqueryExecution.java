package org.peerquery.storage.operator;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Interval;
import org.peerquery.logic.Selection;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.Row;
import org.peerquery.model.SortKey;
import org.peerquery.storage.connector.Session;
import org.peerquery.storage.scheduler.WorkBudget;

/**
 * One attempt to evaluate a subquery on an open snapshot.
 *
 * <p>SQL only fetches rows of single tables. Joins, constraints and functions run here, so their
 * meaning is the same on every engine.
 */
public final class SubqueryExecution {
  private final CompiledSubquery subquery;
  private final Selection selection;
  private final WorkBudget budget;
  private final RowFetcher fetcher;
  private final ResultCollector collector;

  public SubqueryExecution(
      CompiledSubquery subquery,
      Selection selection,
      Session session,
      WorkBudget budget,
      long memoryLimit) {
    this.subquery = subquery;
    this.selection = selection;
    this.budget = budget;
    this.fetcher = new RowFetcher(session, subquery, budget);
    this.collector =
        new ResultCollector(selection, subquery.getGoals().size(), memoryLimit, budget);
  }

  public int getExecutionCount() {
    return fetcher.getExecutionCount();
  }

  public SubqueryResult buildTruncatedResult() {
    return collector.buildTruncatedResult();
  }

  public SubqueryResult evaluateSubquery() throws SQLException {
    if (subquery.getGoals().isEmpty()) {
      return SubqueryResult.EMPTY;
    }
    List<Selection.Filter> filters = selection.filters();
    for (int index = 0; index < filters.size(); index++) {
      checkColumn(filters.get(index).column());
    }
    Selection.Page page = selection.page();
    evaluateGoals(subquery.getGoals(), page == null ? filters : boundPage(page), null);
    return collector.buildResult();
  }

  /**
   * Returns the filters, with a range of the first sort column that holds the whole page if one is
   * found cheaply.
   */
  private List<Selection.Filter> boundPage(Selection.Page page) throws SQLException {
    page.order().forEach(key -> checkColumn(key.column()));
    Row after = page.after();
    CompiledSubquery.checkSubquery(
        after == null || after.size() == subquery.getColumnCount(),
        "the page's row has another column count");
    if (page.order().isEmpty()) {
      return selection.filters();
    }
    SortKey key = page.order().get(0);
    Object first = after == null ? null : after.get(key.column());
    if (after == null || first != null) {
      evaluateGoals(
          subquery.getGoals(),
          selection.filters(),
          new Sample(key, createInterval(key, first, null)));
    }
    Row bound = collector.findPageBound();
    Object last = bound == null ? null : bound.get(key.column());
    if (last == null) {
      return selection.filters();
    }
    List<Selection.Filter> filters = new ArrayList<>(selection.filters());
    filters.add(
        new Selection.Filter(
            key.column(), Domain.ofIntervals(List.of(createInterval(key, first, last)))));
    return filters;
  }

  /** The sort key and its range after the previous page, for {@link GoalExecution#sampleRows}. */
  private record Sample(SortKey key, Interval remaining) {}

  private void evaluateGoals(
      List<CompiledGoal> goals, List<Selection.Filter> filters, @Nullable Sample sample)
      throws SQLException {
    for (int index = 0; index < goals.size(); index++) {
      CompiledGoal goal = goals.get(index);
      budget.chargeRows(1);
      int optionalColumn = findOptionalColumn(goal, filters, sample);
      if (optionalColumn >= 0) {
        evaluateGoals(goal.promoteAlternatives(optionalColumn), filters, sample);
        continue;
      }
      GoalRequest request = new GoalRequest(goal, filters, fetcher, budget, collector);
      if (sample != null) {
        new GoalExecution(request).sampleRows(sample.key(), sample.remaining());
      } else if (!LookupJoin.appliesTo(request) || !new LookupJoin(request).joinFilterValues()) {
        new GoalExecution(request).collectRows();
      }
    }
  }

  /**
   * Returns a column that must have a value although the goal's required part does not output it,
   * or -1.
   */
  private static int findOptionalColumn(
      CompiledGoal goal, List<Selection.Filter> filters, @Nullable Sample sample) {
    for (int index = 0; index < filters.size(); index++) {
      if (goal.findRequiredOutput(filters.get(index).column()) == null) {
        return filters.get(index).column();
      }
    }
    return sample != null && goal.findRequiredOutput(sample.key().column()) == null
        ? sample.key().column()
        : -1;
  }

  private static Interval createInterval(
      SortKey key, @Nullable Object first, @Nullable Object last) {
    Object low = key.descending() ? last : first;
    Object high = key.descending() ? first : last;
    return new Interval(low, low != null, high, high != null);
  }

  private void checkColumn(int column) {
    CompiledSubquery.checkSubquery(
        column >= 0 && column < subquery.getColumnCount(),
        "its selection names a column that it lacks");
  }
}
