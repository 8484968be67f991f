package org.peerquery.rewrite.unfold;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Goal;
import org.peerquery.logic.Output;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.rewrite.containment.CanonicalForm;
import org.peerquery.rewrite.containment.Containment;
import org.peerquery.rewrite.containment.Minimizer;
import org.peerquery.rewrite.term.Goals;
import org.peerquery.rewrite.term.WorkMeter;

/** The reusable buffers and algorithms of one planning thread. */
public final class Workspace {
  /** The most work on minimizing the results of one unfolding. */
  public static final int WORK_LIMIT = 1_000_000;

  private final CanonicalForm canonicalForm = new CanonicalForm();
  private final WorkMeter meter = new WorkMeter();
  private Unfolder unfolder = new Unfolder(meter);
  private final Containment containment = new Containment(meter);
  private final Minimizer minimizer = new Minimizer(meter);

  /** See {@link WorkMeter#setDeadline}. */
  public void setDeadline(@Nullable Deadline deadline) {
    meter.setDeadline(deadline);
  }

  public Unfolder.Unfolding unfoldGoal(Goal goal, RuleSet rules) {
    try {
      return unfolder.unfoldGoal(goal, rules);
    } catch (PeerQueryException sizeLimit) {
      if (sizeLimit.getCode() != ErrorCode.TOO_LARGE) {
        throw sizeLimit;
      }
      // The enumeration has not undone its bindings.
      unfolder = new Unfolder(meter);
      return new Unfolder.Unfolding(List.of(), /* complete= */ false);
    }
  }

  /**
   * Replaces the atoms of the code tables of {@code codeRules} by the tables' rows. Containment
   * then sees that a join with the row for 'sender' equals a comparison with that row's number. A
   * goal that requires no other table keeps them, since it needs a peer to run at.
   */
  public Unfolder.Unfolding replaceCodeAtoms(Unfolder.Unfolding unfolding, RuleSet codeRules) {
    List<Goal> goals = new ArrayList<>();
    for (Goal goal : unfolding.goals()) {
      if (codeRules.codeTables().isEmpty()
          || !hasAtom(goal, codeRules::isCodeAtom)
          || !Goals.hasAtom(goal.required(), atom -> !codeRules.isCodeAtom(atom))
          || hasAtom(goal, Atom::isStoredOnly)) {
        goals.add(goal);
      } else {
        Unfolder.Unfolding replaced = unfoldGoal(canonicalizeGoal(goal), codeRules);
        goals.addAll(replaced.complete() ? replaced.goals() : List.of(goal));
      }
    }
    return new Unfolder.Unfolding(goals, unfolding.complete());
  }

  private static boolean hasAtom(Goal goal, Predicate<Atom> predicate) {
    return Goals.hasPart(goal, part -> Goals.hasAtom(part, predicate));
  }

  /** Returns minimal goals of which none contains another. */
  public Unfolder.Unfolding minimizeUnfolding(Unfolder.Unfolding unfolding) {
    GoalUnion union = new GoalUnion(this);
    long workLimit = meter.getSpentWork() + WORK_LIMIT;
    boolean complete = unfolding.complete();
    for (Goal raw : unfolding.goals()) {
      if (meter.getSpentWork() > workLimit) {
        complete = false;
        break;
      }
      CodeJoins.splitJoins(raw).forEach(goal -> union.addGoal(goal, 0));
    }
    union.mergeNullCases();
    complete &= union.isComplete();
    return new Unfolder.Unfolding(union.listGoals(), complete);
  }

  public boolean coversOutput(Output output, Output covered) {
    return containment.coversOutput(output, covered);
  }

  public Goal canonicalizeGoal(Goal goal) {
    return canonicalForm.canonicalizeGoal(goal);
  }

  public boolean containsGoal(Goal container, Goal goal) {
    return containment.containsGoal(container, goal);
  }

  public Goal minimizeGoal(Goal goal) {
    return minimizer.minimizeGoal(goal);
  }

  public long getSpentWork() {
    return meter.getSpentWork();
  }
}
