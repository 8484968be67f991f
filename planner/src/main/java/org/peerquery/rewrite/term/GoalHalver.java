package org.peerquery.rewrite.term;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Goal;

/**
 * Splits a goal that has too many alternatives. A row takes at most one alternative of a group, so
 * the goal is the union of those that each keep half of the group.
 */
public final class GoalHalver {
  private GoalHalver() {}

  /**
   * Returns goals whose union is {@code goal}, of at most {@code maxPartCount} parts if groups
   * allow that.
   */
  public static List<Goal> splitGoal(Goal goal, int maxPartCount) {
    List<List<Conjunction>> groups =
        Goals.countParts(goal) > maxPartCount ? goal.groups() : List.of();
    List<Conjunction> largest =
        groups.stream().max(Comparator.comparingInt(List::size)).orElse(List.of());
    if (largest.size() < 2) {
      return List.of(goal);
    }
    List<Goal> goals = new ArrayList<>();
    int middle = largest.size() / 2;
    for (List<Conjunction> half :
        List.of(largest.subList(0, middle), largest.subList(middle, largest.size()))) {
      List<List<Conjunction>> halved = new ArrayList<>(groups);
      halved.set(groups.indexOf(largest), half);
      goals.addAll(
          splitGoal(
              new Goal(goal.variableCount(), goal.columnCount(), goal.required(), halved),
              maxPartCount));
    }
    return goals;
  }
}
