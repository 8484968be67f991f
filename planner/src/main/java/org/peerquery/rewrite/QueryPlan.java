package org.peerquery.rewrite;

import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * The plan of a query, whose rows are the union of {@code joins}.
 *
 * @param goalPlans the plan of each root goal that the joins and all derivations mention
 * @param exclusions computes the groups of the members that no plan in {@code goalPlans} lists
 */
public record QueryPlan(
    List<JoinPlan> joins, Map<RootGoal, GoalPlan> goalPlans, Supplier<List<Exclusion>> exclusions) {

  /** Creates a plan that names no excluded member. */
  public QueryPlan(List<JoinPlan> joins, Map<RootGoal, GoalPlan> goalPlans) {
    this(joins, goalPlans, List::of);
  }
}
