package org.peerquery.rewrite;

import org.peerquery.logic.Goal;

/** The reusable buffers and algorithms of one planning thread. */
final class Workspace {
  private final WorkMeter meter = new WorkMeter();
  private final Unfolder unfolder = new Unfolder(meter);
  private final Containment containment = new Containment(meter);
  private final Minimizer minimizer = new Minimizer(meter);

  Unfolder.Unfolding unfoldGoal(Goal goal, RuleSet rules) {
    return unfolder.unfoldGoal(goal, rules);
  }

  boolean containsGoal(Goal container, Goal goal) {
    return containment.containsGoal(container, goal);
  }

  Goal minimizeGoal(Goal goal) {
    return minimizer.minimizeGoal(goal);
  }

  long getSpentWork() {
    return meter.getSpentWork();
  }
}
