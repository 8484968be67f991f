package org.peerquery.rewrite.unfold;

import java.util.ArrayList;
import java.util.List;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Goal;
import org.peerquery.rewrite.containment.NullTests;
import org.peerquery.rewrite.term.Goals;

/**
 * A union of minimal goals under construction, each with the index of the goal that it came from.
 */
public final class GoalUnion {
  public record Member(Goal goal, int originIndex) {}

  /** The most {@link Goals#countParts parts} in a goal, within what peers accept. */
  public static final int MAX_PART_COUNT = 400;

  private final Workspace workspace;
  private final List<Member> members = new ArrayList<>(2);
  private boolean complete = true;

  public GoalUnion(Workspace workspace) {
    this.workspace = workspace;
  }

  /**
   * Adds the minimal form of {@code raw} unless a goal contains it, and removes those that it
   * contains.
   */
  public void addGoal(Goal raw, int originIndex) {
    if (!containsGoal(raw)) {
      Goal goal = workspace.minimizeGoal(raw);
      if (Goals.countParts(goal) > MAX_PART_COUNT) {
        complete = false;
      } else {
        members.removeIf(member -> workspace.containsGoal(goal, member.goal()));
        members.add(new Member(goal, originIndex));
      }
    }
  }

  /** Merges the goals that differ only in {@link NullTests tests for NULL}. */
  @SuppressWarnings("ReferenceEquality") // An unchanged part is the same instance.
  void mergeNullCases() {
    for (Member member : members.size() > 1 ? List.copyOf(members) : List.<Member>of()) {
      Goal goal = member.goal();
      if (members.size() > 1 && members.contains(member)) {
        Conjunction required =
            NullTests.removeTests(
                goal.required(),
                Goals.listAlternatives(goal),
                rest -> containsGoal(Goals.replaceRequired(goal, rest)));
        if (required != goal.required()) {
          addGoal(Goals.replaceRequired(goal, required), member.originIndex());
        }
      }
    }
  }

  /** Returns false if a goal was left out for its size. */
  public boolean isComplete() {
    return complete;
  }

  public List<Member> getMembers() {
    return members;
  }

  public List<Goal> listGoals() {
    List<Goal> goals = new ArrayList<>(members.size());
    members.forEach(member -> goals.add(member.goal()));
    return goals;
  }

  private boolean containsGoal(Goal goal) {
    for (Member member : members) {
      if (workspace.containsGoal(member.goal(), goal)) {
        return true;
      }
    }
    return false;
  }
}
