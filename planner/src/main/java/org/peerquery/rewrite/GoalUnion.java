package org.peerquery.rewrite;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.EncodedSubquery;
import org.peerquery.logic.Goal;
import org.peerquery.logic.GoalCodec;
import org.peerquery.logic.Subquery;

/**
 * The goals of one subquery under construction, each with the index of the goal that it came from.
 */
final class GoalUnion {
  private final Workspace workspace;
  private final List<Goal> goals = new ArrayList<>(2);
  private final List<Integer> originIndexes = new ArrayList<>(2);

  GoalUnion(Workspace workspace) {
    this.workspace = workspace;
  }

  void addGoal(Goal goal, int originIndex) {
    goals.add(goal);
    originIndexes.add(originIndex);
  }

  /**
   * Adds the minimal form of {@code raw} unless a goal contains it, and removes those that it
   * contains.
   */
  void mergeGoal(Goal raw, int originIndex) {
    for (Goal other : goals) {
      if (workspace.containsGoal(other, raw)) {
        return;
      }
    }
    Goal goal = workspace.minimizeGoal(raw);
    for (int index = goals.size() - 1; index >= 0; index--) {
      if (workspace.containsGoal(goal, goals.get(index))) {
        goals.remove(index);
        originIndexes.remove(/* index */ index);
      }
    }
    addGoal(goal, originIndex);
  }

  int[] listOriginIndexes() {
    int[] indexes = new int[originIndexes.size()];
    Arrays.setAll(indexes, originIndexes::get);
    return indexes;
  }

  /** Returns null if there is no goal. */
  @Nullable EncodedSubquery encodeSubquery(long layoutFingerprint) {
    return goals.isEmpty()
        ? null
        : GoalCodec.encodeSubquery(new Subquery(layoutFingerprint, goals));
  }
}
