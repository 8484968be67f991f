package org.peerquery.rewrite;

import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.MappingGraph;

/**
 * The plan of a query, whose rows are the union of {@code joins}.
 *
 * @param goalPlans the plan of each root goal that the joins and all derivations mention
 * @param exclusions computes the groups of the members that no plan in {@code goalPlans} lists
 * @param graph the planned version, or null to evaluate nothing but subqueries and derivations
 */
public record QueryPlan(
    List<JoinPlan> joins,
    Map<RootGoal, GoalPlan> goalPlans,
    Supplier<List<Exclusion>> exclusions,
    @Nullable MappingGraph graph) {

  /** Creates a plan that names no excluded member. */
  public QueryPlan(List<JoinPlan> joins, Map<RootGoal, GoalPlan> goalPlans) {
    this(joins, goalPlans, List::of, null);
  }
}
