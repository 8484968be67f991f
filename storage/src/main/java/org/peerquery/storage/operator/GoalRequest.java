package org.peerquery.storage.operator;

import java.util.List;
import org.peerquery.logic.Selection;

/**
 * One goal of a task, with the task's state.
 *
 * @param filters each on a required output of the goal
 */
record GoalRequest(CompiledGoal compiled, List<Selection.Filter> filters, TaskState task) {}
