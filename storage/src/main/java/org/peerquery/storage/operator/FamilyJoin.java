package org.peerquery.storage.operator;

import java.sql.SQLException;
import java.util.List;
import org.peerquery.logic.MergedSubquery;
import org.peerquery.logic.Selection;

/** Passes the start rows of a family's common part to a {@link TreeJoin}. Used once. */
final class FamilyJoin implements GoalExecution.Join {
  static final long ALL_GOALS = -1;

  private final TaskState task;
  private final MergedSubquery subquery;
  private final int[] goals;
  private final int[] commonAtoms;
  private final List<Selection.Filter> filters;
  private long abortedGoals;

  FamilyJoin(
      TaskState task,
      MergedSubquery subquery,
      int[] goals,
      int[] commonAtoms,
      List<Selection.Filter> filters) {
    this.task = task;
    this.subquery = subquery;
    this.goals = goals;
    this.commonAtoms = commonAtoms;
    this.filters = filters;
  }

  @Override
  public void joinStartRows(int atomIndex, RowStream rows, boolean stopsAtFullPage)
      throws SQLException {
    JoinTree tree =
        JoinTree.planTree(
            subquery, task.fetcher(), goals, commonAtoms, commonAtoms[atomIndex], filters);
    abortedGoals |=
        tree == null
            ? ALL_GOALS
            : new TreeJoin(task, subquery, goals, tree).joinStartRows(rows, stopsAtFullPage);
  }

  /** Returns the bit mask of the goals that need block joins. */
  long getAbortedGoals() {
    return abortedGoals;
  }
}
