package org.peerquery.storage.operator;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.MergedSubquery;
import org.peerquery.logic.MergedSubquery.Part;
import org.peerquery.model.Row;
import org.peerquery.storage.operator.JoinTree.Check;
import org.peerquery.storage.operator.JoinTree.Step;

/**
 * Evaluates all goals of a {@link GoalFamily} in one pass of index nested loops. Each row is looked
 * up once, and narrows the set of goals that it can yield a row for. Used once.
 *
 * <p>It aborts a goal that needs an atom without an indexed key, or too many rows. The rows that it
 * has collected are right, and the caller finds the rest with block joins.
 */
final class TreeJoin {
  private static final int MAX_LOOKUP_BYTES = 512 << 10;

  /** A block join stops an existence test at the first match. */
  private static final int MAX_EXISTENCE_BYTES = 4 << 10;

  /** Far more visits than rows mean a product, which block joins reduce to distinct bindings. */
  private static final int VISITS_PER_ROW = 32;

  private static final int INITIAL_VISIT_COUNT = 512;

  private static final int MAX_PENDING_ROW_COUNT = 32;

  private final TaskState task;
  private final MergedSubquery subquery;
  private final int[] goals;
  private final JoinTree tree;
  private final TreeBinding binding;
  private final @Nullable Object[] cells;

  /** The rows of the current binding that no other one of them subsumes. */
  private final List<@Nullable Object[]> pendingRows = new ArrayList<>(2);

  private long abortedGoals;
  private long startRowCount;
  private long visitCount;

  TreeJoin(TaskState task, MergedSubquery subquery, int[] goals, JoinTree tree) {
    this.task = task;
    this.subquery = subquery;
    this.goals = goals;
    this.tree = tree;
    this.binding = new TreeBinding(subquery.expressions(), tree);
    this.cells = new Object[subquery.columnCount()];
  }

  /** Starts from the candidate rows of the first step. Returns the goals that it has aborted. */
  long joinStartRows(RowStream rows, boolean stopsAtFullPage) throws SQLException {
    long allGoals = -1L >>> (Long.SIZE - goals.length);
    for (Row row = rows.readRow(); row != null; row = rows.readRow()) {
      startRowCount++;
      task.budget().chargeRows(1);
      joinSteps(1, testRow(0, row, allGoals & ~abortedGoals), 1);
      if (abortedGoals == allGoals
          || (stopsAtFullPage
              && startRowCount > task.collector().getRowLimit()
              && task.collector().findPageBound() != null)) {
        break;
      }
    }
    return abortedGoals;
  }

  /** {@code boundSteps} are those before {@code stepIndex} that have a row. */
  private void joinSteps(int stepIndex, long candidateGoals, long boundSteps) throws SQLException {
    long liveGoals = candidateGoals & ~abortedGoals;
    if (liveGoals == 0) {
      return;
    }
    if (stepIndex == tree.steps.size()) {
      collectRows(liveGoals, boundSteps);
      return;
    }
    Step step = tree.steps.get(stepIndex);
    long usingGoals = liveGoals & step.usingGoals;
    // These continue with the first matching row, or without one.
    long waitingGoals = liveGoals & ~step.requiringGoals;
    List<Row> rows =
        usingGoals == 0 || (step.parentSteps & ~boundSteps) != 0 ? List.of() : lookUpRows(step);
    if (rows == null) {
      abortedGoals |= usingGoals;
      rows = List.of();
    }
    for (int index = 0; index < rows.size() && (usingGoals & ~abortedGoals) != 0; index++) {
      chargeVisit();
      long matchingGoals = testRow(stepIndex, rows.get(index), usingGoals | waitingGoals);
      if ((matchingGoals & usingGoals) != 0) {
        joinSteps(stepIndex + 1, matchingGoals, boundSteps | 1L << stepIndex);
        waitingGoals = 0;
      }
    }
    joinSteps(stepIndex + 1, waitingGoals, boundSteps);
  }

  /** Returns null if the step needs a block join. */
  private @Nullable List<Row> lookUpRows(Step step) throws SQLException {
    if (step.keyColumn == JoinTree.NO_KEY) {
      return null;
    }
    Object key = binding.evaluateExpression(step.atom.getVariable(step.keyColumn));
    return key == null
        ? List.of()
        : task.fetcher()
            .lookUpRows(
                step.atom.getTableIndex(),
                step.keyColumn,
                key,
                step.hasOutputs ? MAX_LOOKUP_BYTES : MAX_EXISTENCE_BYTES);
  }

  private void chargeVisit() {
    task.budget().chargeRows(1);
    long rowCount = startRowCount + task.fetcher().getSharedRows().getRowCount();
    if (++visitCount > INITIAL_VISIT_COUNT + VISITS_PER_ROW * rowCount) {
      abortedGoals = -1L >>> (Long.SIZE - goals.length);
    }
  }

  /** Binds {@code row}, and returns those of {@code candidateGoals} that it does not rule out. */
  private long testRow(int stepIndex, Row row, long candidateGoals) {
    Step step = tree.steps.get(stepIndex);
    long liveGoals = binding.bindRow(stepIndex, step, row) ? candidateGoals : 0;
    for (int index = 0; index < step.checks.size() && liveGoals != 0; index++) {
      Check check = step.checks.get(index);
      long failingGoals = check.rejectsRow(step) ? liveGoals : liveGoals & check.goals;
      if (failingGoals != 0) {
        Object value = binding.evaluateExpression(check.expression);
        if (value == null || (check.domain != null && !check.domain.contains(value))) {
          liveGoals &= ~failingGoals;
        }
      }
    }
    return liveGoals;
  }

  private void collectRows(long liveGoals, long boundSteps) {
    for (long rest = liveGoals; rest != 0; rest &= rest - 1) {
      int[] goal = subquery.goals()[goals[Long.numberOfTrailingZeros(rest)]];
      extendRow(subquery.parts()[goal[0]], goal, 1, boundSteps);
    }
    flushRows();
  }

  /** Adds the outputs of {@code part} to {@code cells} while the groups from {@code next} run. */
  private void extendRow(Part part, int[] goal, int next, long boundSteps) {
    int[] columns = part.columns();
    int[] outputs = part.outputs();
    for (int index = 0; index < columns.length; index++) {
      cells[columns[index]] = binding.evaluateExpression(outputs[index]);
    }
    joinGroups(goal, next, boundSteps);
    for (int column : columns) {
      cells[column] = null;
    }
  }

  private void joinGroups(int[] goal, int position, long boundSteps) {
    if (position == goal.length) {
      offerRow();
      return;
    }
    boolean hasMatch = false;
    for (int alternative : subquery.groups()[goal[position]]) {
      Part part = subquery.parts()[alternative];
      if ((tree.partSteps[alternative] & ~boundSteps) == 0 && testConstraints(part)) {
        hasMatch = true;
        extendRow(part, goal, position + 1, boundSteps);
      }
    }
    if (!hasMatch) {
      joinGroups(goal, position + 1, boundSteps);
    }
  }

  private boolean testConstraints(Part part) {
    for (int constraint : part.constraints()) {
      if (binding.evaluateExpression(constraint) == null) {
        return false;
      }
    }
    return true;
  }

  /** Goals that differ in their lost columns yield the same record, mostly with fewer cells. */
  private void offerRow() {
    task.budget().chargeRows(1);
    for (int index = pendingRows.size() - 1; index >= 0; index--) {
      if (hasCellsOf(pendingRows.get(index), cells)) {
        return;
      }
      if (hasCellsOf(cells, pendingRows.get(index))) {
        pendingRows.remove(index);
      }
    }
    pendingRows.add(BlockOperator.copyBinding(cells));
    if (pendingRows.size() == MAX_PENDING_ROW_COUNT) {
      flushRows();
    }
  }

  @SuppressWarnings("ReferenceEquality") // A shortcut: goals mostly share their values.
  private static boolean hasCellsOf(@Nullable Object[] row, @Nullable Object[] other) {
    for (int column = 0; column < row.length; column++) {
      Object cell = other[column];
      if (cell != null && cell != row[column] && !cell.equals(row[column])) {
        return false;
      }
    }
    return true;
  }

  private void flushRows() {
    for (int index = 0; index < pendingRows.size(); index++) {
      task.collector().addRow(new Row(pendingRows.get(index)));
    }
    pendingRows.clear();
  }
}
