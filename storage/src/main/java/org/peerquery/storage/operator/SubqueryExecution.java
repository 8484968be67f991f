package org.peerquery.storage.operator;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Interval;
import org.peerquery.logic.MergedSubquery;
import org.peerquery.logic.Selection;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Row;
import org.peerquery.model.SortKey;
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
  private final MergedSubquery merged;
  private final TaskState task;

  public SubqueryExecution(
      CompiledSubquery subquery,
      Selection selection,
      TableReader reader,
      WorkBudget budget,
      long memoryLimit) {
    this.subquery = subquery;
    this.selection = selection;
    this.merged = subquery.getMergedGoals();
    Supplier<TaskState> taskFactory =
        () ->
            new TaskState(
                new RowFetcher(subquery, reader, memoryLimit / 4),
                budget,
                new ResultCollector(
                    selection,
                    merged.goals().length,
                    merged.locatorColumnCount(),
                    memoryLimit,
                    budget));
    this.task = taskFactory.get();
    ArrayEvaluation.watchReads(subquery, selection, reader, taskFactory);
  }

  public SubqueryResult buildTruncatedResult() {
    return task.collector().buildTruncatedResult();
  }

  public SubqueryResult evaluateSubquery() throws SQLException {
    try {
      return task.budget().getMeter().callMetered(this::computeResult);
    } catch (ArrayEvaluation.CompletedException completion) {
      return completion.task.collector().buildResult();
    } catch (PeerQueryException failure) {
      throw failure.getCode() == ErrorCode.TOO_LARGE ? task.budget().stopAtRowLimit() : failure;
    }
  }

  private SubqueryResult computeResult() throws SQLException {
    if (merged.goals().length == 0) {
      return SubqueryResult.EMPTY;
    }
    List<Selection.Filter> filters = selection.filters();
    for (int index = 0; index < filters.size(); index++) {
      checkColumn(filters.get(index).column());
    }
    Selection.Page page = selection.page();
    Selection.Count count = selection.count();
    if (count != null) {
      CompiledSubquery.checkSubquery(page == null, "its selection has both a page and a count");
      count.groupColumns().forEach(this::checkColumn);
      checkColumn(count.recordColumn());
      count.aggregates().forEach(aggregate -> checkColumn(aggregate.column()));
    }
    // On a server each lookup would be a round trip.
    RecordTree tree =
        page == null && count == null && task.fetcher().isEmbedded()
            ? subquery.findRecordTree(filters)
            : null;
    if (tree == null) {
      evaluateFamilies(listAllGoals(), page == null ? filters : boundPage(page), null);
    } else if (tree.start() == null
        || filters.size() != 1
        || !RecordJoin.collectRecords(task, tree.start(), filters.get(0).domain())) {
      evaluateFamilies(new int[] {tree.anchorGoal()}, filters, null);
      RecordJoin.collectChildren(
          task, tree.anchor(), Objects.requireNonNull(task.collector().listFetchedRows()));
    }
    return task.collector().buildResult();
  }

  /**
   * Returns the filters, with a range of the first sort column that holds the whole page if one is
   * found cheaply.
   */
  private List<Selection.Filter> boundPage(Selection.Page page) throws SQLException {
    page.order().forEach(key -> checkColumn(key.column()));
    Row after = page.after();
    CompiledSubquery.checkSubquery(
        after == null || after.size() == merged.columnCount(),
        "the page's row has another column count");

    if (page.order().isEmpty()) {
      return selection.filters();
    }
    SortKey key = page.order().get(0);
    Object first = after == null ? null : after.get(key.column());
    if (after == null || first != null) {
      sampleFamilies(new Sample(key, createInterval(key, first, null)));
    }
    Row bound = task.collector().findPageBound();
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

  private int[] listAllGoals() {
    int[] goals = new int[merged.goals().length];
    Arrays.setAll(goals, index -> index);
    return goals;
  }

  private void sampleFamilies(Sample sample) throws SQLException {
    List<Selection.Filter> filters = selection.filters();
    for (GoalFamily family : subquery.splitGoals(listAllGoals(), listColumns(filters, null))) {
      MergedSubquery.Part common = family.common();
      if (common == null || !createExecution(common, filters, null).isSelective()) {
        evaluateFamilies(family.goals(), filters, sample);
      }
    }
  }

  private void evaluateFamilies(
      int[] goals, List<Selection.Filter> filters, @Nullable Sample sample) throws SQLException {
    for (GoalFamily family : subquery.splitGoals(goals, listColumns(filters, sample))) {
      task.budget().chargeRows(1);
      MergedSubquery.Part common = family.common();
      long remainingGoals = FamilyJoin.ALL_GOALS;
      // On a server each lookup would be a round trip.
      if (common != null && task.fetcher().isEmbedded()) {
        FamilyJoin join = new FamilyJoin(task, merged, family.goals(), common.atoms(), filters);
        runExecution(createExecution(common, filters, join), sample);
        remainingGoals = join.getAbortedGoals();
      }
      for (int index = 0; index < family.goals().length; index++) {
        if ((remainingGoals & 1L << index) != 0) {
          runBlockJoins(subquery.getGoal(family.goals()[index]), filters, sample);
        }
      }
    }
  }

  private GoalExecution createExecution(
      MergedSubquery.Part common,
      List<Selection.Filter> filters,
      GoalExecution.@Nullable Join join) {
    return new GoalExecution(new GoalRequest(subquery.getCommonGoal(common), filters, task), join);
  }

  private void runBlockJoins(
      CompiledGoal goal, List<Selection.Filter> filters, @Nullable Sample sample)
      throws SQLException {
    task.budget().chargeRows(1);
    for (int column : listColumns(filters, sample)) {
      if (goal.findRequiredOutput(column) == null) {
        for (CompiledGoal promoted : goal.promoteAlternatives(column)) {
          runBlockJoins(promoted, filters, sample);
        }
        return;
      }
    }
    runExecution(new GoalExecution(new GoalRequest(goal, filters, task), null), sample);
  }

  private static void runExecution(GoalExecution execution, @Nullable Sample sample)
      throws SQLException {
    if (sample == null) {
      execution.collectRows();
    } else {
      execution.sampleRows(sample.key(), sample.remaining());
    }
  }

  /** Returns the columns that must have a value. */
  private static int[] listColumns(List<Selection.Filter> filters, @Nullable Sample sample) {
    int[] columns = new int[filters.size() + (sample == null ? 0 : 1)];
    for (int index = 0; index < filters.size(); index++) {
      columns[index] = filters.get(index).column();
    }
    if (sample != null) {
      columns[filters.size()] = sample.key().column();
    }
    return columns;
  }

  private static Interval createInterval(
      SortKey key, @Nullable Object first, @Nullable Object last) {
    Object low = key.descending() ? last : first;
    Object high = key.descending() ? first : last;
    return new Interval(low, low != null, high, high != null);
  }

  private void checkColumn(int column) {
    CompiledSubquery.checkSubquery(
        column >= 0 && column < merged.columnCount(), "its selection names a column that it lacks");
  }
}
